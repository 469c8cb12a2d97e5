# A half-typed Korean syllable found nobody

**How it showed.** On the way to `박관우` a keyboard shows `박ㄱ`, `박고`, `박과` and `박관ㅇ`. None found that name. Nor did `잊` find `이지은`, where the next syllable's consonant still hangs on the first.

**Cause.** Names and their prefix shards go by whole syllables.

**Fix.** A query that ends in Hangul reads one more list, last. That is the prefix shard of what precedes its last syllable, filtered by keystrokes. No term changes, so stored profiles are found as they are.

**What went wrong.** For a lone syllable the shard is a guess: `살` is looked for under `사`, which `삶` lacks. That guess was preferred to an earlier word of one character, so `내 살` missed `내 삶`. An earlier word is now always taken instead.

**Cost.** One more read for each such query. For two syllables it is of a family name's shard, which is large. A page that earlier lists fill does not wait for it. That was not measured.

**Left at first.** `ㅂ` or `바` alone had no such shard. Neither cure was built then:

| Cure | Why not |
|---|---|
| Read the shard of each syllable that it may become | 28 to 112 shards for `바` or `고`, and 588 for `ㅂ`, at one keystroke. |
| Terms for a syllable's first letters | Seven more shards for `박관우`, which has six, and 19 shards would hold all Korean names. Stored profiles would lack them until their authors saved them again. |

**The second cure was built later.** Nineteen shards for all Korean names are no worse than 26 for all Latin ones. A profile now has a term for each first part of a syllable, and a lone letter or open syllable reads its own shard. A stored profile lacks those terms until it is saved again. Fuzzing showed that `삶` needs `살` too, since a query for `삶` reads that shard.

**Tests.** `TestAKoreanNameIsFoundWhileASyllableIsHalfTyped` and `TestHowPeopleAreFound`.

`TestKnownBugAPartOfASyllableMissesAProfileOfAnEarlierRelease` is expected to fail. It plants a profile under the terms of its whole syllables alone.

# One keeper gave a new tag a past

Mended in part. **Found by** a log of every read in a small `tail-words`.

**How it showed.** A third of the searches for the hot tag and a word read all of the word's older children, though five or six contacts had sent the tag's [outline](../../../docs/design/hot-terms.md#outlines). Some took 1.45 s and were flagged. No answer was wrong.

**Wrong guess:** that too few contacts had an outline. That was so in only a few.

**Cause.** An outline dates a term by the oldest of five, so that four liars cannot end a scan early. But a contact asked five keepers, and a reader heard five contacts. So one liar's empty page, whose date is 0, spoilt the outline of each contact that drew it, and one such contact spoilt a reader's.

**Fix.** A contact asks two more keepers if one alone gives an older date, and a reader counts up to seven contacts. It still takes five to rule a date out.
A looser trigger, such as any difference, was not built: honest keepers differ in a flare's first seconds, when they are busiest.

| Searches for the tag and a word that read children, of 96; one seed | |
|---|--:|
| Before | 32 |
| After | 21 |

**Left.** Most of those 21 are in the flare's first three seconds, when nearly every contact has the date 0. We take that for a liar among the five holders that had answered the keepers, and did not trace it. No further holder can be asked.

**Test.** `TestOneKeeperGivesANewTermNoPast`. Before the fix, 114 of its 1,023 outlines had the date 0.

# What the slowest searches wait for

**Question.** The run of 400,000 left three figures unexplained: the hot tag's p99 of 466 ms, people's 1,091, and rare words' 345 against 222 in the calm.
These are the answers of [the benchmark](../../docs/verify/tail.md) in its first form, with the fifth release's peer. It [understates all three](../decisions/lab-tail.md#against-the-run-of-400000), so they are causes, and may not be all.
Tables pool three seeds, with two of `words` in its small form. Counts of single searches are from the calls in `searches.jsonl`, of one more run with seed 1.

Cures have followed for [suggestions](../decisions/finding-more.md#suggestions), [people](../decisions/unmarked-people.md) and [rare words](../decisions/rare-words.md). [A later entry](../decisions/hot-pages-without-votes.md) has the hot tag. That on rare words also has the trial of probes for relays, which gained nothing.

## All searches

| Over 400 ms, % of all searches | Suggestions | 3+ rounds | 2 rounds | Refused | Relays | Slow link | Other |
|---|--:|--:|--:|--:|--:|--:|--:|
| One word | | 0.05 | 0.19 | 0.19 | 0.11 | 0.12 | 0.17 |
| Several words | 0.44 | 2.11 | 0.75 | 0.06 | | 0.07 | 0.05 |
| The hot tag | 0.45 | | | 0.07 | 0.03 | | |
| The hot tag and a word | 0.14 | 0.59 | 0.23 | 0.01 | | 0.01 | 0.01 |
| People | | | 0.09 | 0.06 | | 0.03 | 0.15 |
| All: 6.18 | 1.03 | 2.75 | 1.25 | 0.40 | 0.15 | 0.22 | 0.38 |

Further rounds of lookups are two thirds of it. The worst words are not the commonest, most of whose searches are served by relays. Those of ranks 129 to 256 have 20 to 40 posts a second and few searches.
They have lanes and no relays, so 85% of their searches take a second round, and their median is 290 ms.
A home gets lanes at such rates only if it is short of upload. On 12,000 peers those two words had none, and took 148 / 360 ms, while a rarer one did. Several words with lanes took 320 to 350 ms at the median there.

## Suggestions

No large run had them. **By themselves they put 1% of all searches over 400 ms.**

- A third of the searches for several rare words find nothing among 150 million different posts. Those take 276 / 518 ms and 216 kB, and the others 133 / 265 and 54.
- Searches for a new tag find nothing for nearly 3 s, until relays have its first posts. Each then searches again, just when the home and its contacts are swamped. Of 1,221 searches for the tag that took over 400 ms, 1,086 were those.
  The tag's p99 is 681 ms with suggestions, and was 324 with the earlier peer and none.
  On 60 peers with half the upload, 79, 87 and 95 of 440 answers were flagged with suggestions. Without them one run had 59, and two under 44. Those runs also read a profile for each imported secret. Without that read, three seeds of three flag at most 15% with suggestions (`TestSuggestionsDoNotSwampANewTag`). What suggestions alone cost was not measured again.

## The hot tag's relays

From the sixth second on, the tag takes 90 / 300 ms. We had guessed that relays near the home were short of upload. Busy relays are only a third of the failures.
227 first pages took over 300 ms. They asked 3.7 relays each, and these are the ones that failed before the last answer:

| Stalled | Busy | Asleep or gone | Hostile | Lost or held | Honest, with no proof |
|--:|--:|--:|--:|--:|--:|
| 174 | 174 | 85 | 62 | 25 | 19 |

**Two thirds of those searches began with one relay, and went on one at a time.** A reader does that while the network is strained (`askRelays`), as it is during the event. A silent relay then costs 1.5 round trips, and each further one more.
Two silent relays in a row make 400 ms. So the cure is a second request that costs no page, such as a probe, or relays that are known to be awake. More relays would not help.

## People

Queries of two or three words are 23% of the searches for people, and 147 of the 199 over 400 ms. They take 164 / 962 ms and 163 kB. Single words have p99s of 370 to 510.

Such a query reads the list of one name, where nearly all profiles fail to match, and a page marks each of those in up to 16 kB. The calls show what follows, and the code suggests why:

1. The letters do not come. A contact passes on at most 64 kB for one ticket (`passageBytes`), and seven such pages are 112.
2. The reader asks the holders itself, and nearly every answer needs a second request: 835 of 1,105. An address with no token earns a reply of 6.8 kB.
3. In 71 of the 147 some peer was busy.
4. In 62 the list had split, so a second round follows, with the same steps for each child.

That is up to seven round trips. Pages without marks would end the first three.

## Rare words

Those that find something take 136 / 294 ms. Of 3,771, 37 took over 300 ms:

| Cause | Searches |
|---|--:|
| Three or more of the seven holders were stalled, asleep, or hostile and silent | 16 |
| Else, the reader's access delay was over 45 ms | 14 |
| Lost packets, or both senders of records failed | 7 |

A whole answer takes four pages. With too few, the reader waits 0.4 s for one more and then flags the answer, so those searches take 460 to 500 ms. That is 0.3% of the searches for rare words, and nearly all of their flags.
A stricter rule against liars, or fresher naps, would move them towards the p99. By the reader's delay the p99 is 219 ms up to 15 ms, 240 up to 30, 303 up to 45, and 417 up to 60.

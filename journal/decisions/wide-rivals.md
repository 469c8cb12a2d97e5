# A second term that has lanes

**Nothing was changed.** Three rules were built, and none was shown to beat [the hedge](hedging.md) that predates lanes.

**Problem.** Among 400,000 peers, many of the slowest searches for several words began on a word like "the" because the rarest word was late or flagged. That costs 300 to 600 calls.
Of 15,814 flagged answers, 8,308 were missing and covered. We guessed that such a hedge seldom pays, and slows the first term.

## How it was measured

    murmur-lab tail --parts common --seed S --set peers=1000 --set first-rank=17 --set long-list=70000 \
        --set stalls=12% --set sleepers=22%

A temporary log (6b38bab4) had every race of several terms, about 4,100 a run, unweighted and with those of frozen readers.
The usual weather starts only 35 wide terms a run, hence the worse one. The first 1,463 races of `words` started one, so that run was ended.

**The benchmark is kind to the hedge.** Its partners have about a dozen lanes at most and short lists, and it has only two busy words.
**It is also noisy.** Runs of one seed part at the first changed packet, and then give those words other widths.

## What starts a wide term

With the present rule, on seeds 2 and 3 together. Only second terms are counted.

| Trigger | Races | The first term won | Another won | A page in doubt | No full page |
|---|--:|--:|--:|--:|--:|
| The timer | 370 | 203 | 112 | 30 | 25 |
| The first ended with a flaw | 7 | 0 | 1 | 2 | 4 |
| Three replicas have no lease | 3 | 0 | 1 | 2 | 0 |

The last column also has scans that ended at once. A swamped home started none in the usual weather. A deep list starts only a hashtag or an unlisted word.
So the timer is nearly the only trigger, and **three in ten of its wide hedges win.** Our guess was wrong here.

## The rules

Each cell has the races' p99 in ms, the number over 450 ms, and the number that ended without a full page.

| Rule | Seed 2 | Seed 3 | Seed 4 | Seed 5 | Seed 1, usual weather |
|---|---|---|---|---|---|
| Kept | 1,124; 168; 17 | 961; 144; 14 | 1,302; 209; 37 | 1,450; 184; 48 | 413; 33 |
| A wide term only once the first has ended | 1,150; 146; **31** | | | | |
| Its timer waits two more late round trips | 1,101; 150; 14 | **1,195**; 149; 17 | | | |
| A page of three holders ends the race | 872; 146; 14 | 842; 146; 12 | 1,150; 199; 36 | 1,450; **232**; **62** | **517**; **58**; 2 |

- **Only once the first has ended** (6b38bab4). A silent first term ends when the reader gives up, which leaves the second no time.
- **A later timer** (6b38bab4). The hedges that win do so later, and as many races are slow.
- **A page of three holders ends the race** (f01451a3). The commonest slow race has the rarest word's page after about 480 ms, with no fourth holder. It then reads the wide term for up to a second, and is flagged all the same.
  This rule gave a first page at once in that case, and left the cover to the next page. It ended 172 of 20,659 races, at a median of 470 to 490 ms.

The third looked like a gain until its last two runs. All five together:

| | Kept | The third rule |
|---|--:|--:|
| p99 of the races, ms | 1,150 | 1,078 |
| Races over 450 ms | 738 | 781 |
| Flagged answers, of 41,000 | 570 | 641 |
| Of those, missing and not covered | 143 | 265 |
| Answers that lack a due post | 43 | 52 |
| A search for several words, kB, by seed from 2 to 5 and 1 | 273, 197, 206, 208, 208 | 219, 193, 194, 193, 177 |

It saves bytes, and its waits are within the noise. Its cost is certain: a covered answer lacks nothing, and three liars can empty one that is not. So it was removed.
It may pay at full size, where a wide scan is far longer. Only a run of that size can say.

## Not built

- **All lanes in one wave, where the map says that eight cannot fill the page.** A first term with over eight lanes has only commoner partners, so by calculation its sample mostly fills the page.
  The two waves are a hedge's, and over half of those are abandoned. One wave would quadruple what they begin with, to save the others a round. The benchmark has too few lanes to time that.
- **A full page in doubt before a sure one that is empty.** In two machines' share of the large run, 20 answers for several terms lacked a due post.
  Five were the empty, sure page of a second term, beside a first of which four or five holders had answered. Its posts would serve the member better, but a walk that always took them would never get on surely.

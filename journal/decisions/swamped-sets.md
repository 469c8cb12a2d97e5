# Whom a swamped set serves

**Problem.** Relays cannot merge different queries for one word, so all of them reach its seven holders. Those gave about 30 whole answers a second, and one or two when 300 came.
[An earlier cure](../measurements/limits.md#a-sets-readers-tried-and-removed) reached 15 to 24, and was removed because it hurt a swamped network. The aim was 60, and 50 at 300.

    murmur-lab run storm --mode virtual --peers 400 --load 0.2 --for 12s --seed S --posts FILE --set data=20 --set warmup=8s \
        --set lead-in=2s --set settle=1s --set audit=off --set event=none --set suggestions=off --set own-devices=off \
        --set key-time=0s --set "surges=love 0s 12s RATE 0"

For these runs the surge's searches were changed to `distinctQuery("love", "")`, and counters were added. Figures are for seconds 2 to 10. The runs have no audit.

## Where the bytes go

A page of 22 records is 5.2 kB, one of references 0.43 and a refusal 0.07. So an answer from seven holders needs 7.8 kB, and took 19 at 30 a second. The table has all seven together, in kB/s.

| | Before, at 30 | Before, at 300 | After, at 300 (three seeds) |
|---|--:|--:|--:|
| Records | 327 | 9 | 229 to 290 |
| References | 108 | 319 | 63 to 90 |
| Parity and second copies | 88 | under 5 | under 5 |
| Refusals | 18 | 190 | 142 to 170 |
| Lookups, pings and outlines | 35 | 62 | 46 to 72 |

## What was kept

Whole answers a second on seeds 1 and 2, which guided the work, with one part left out at a time. The last three rows are from earlier stages, and have their own base in brackets.

| | At 90 | At 300 |
|---|--:|--:|
| All, but for the mean of light senders (below) | 64, 65 | 44, 47 |
| No ranks | 74, 74 | **4, 5** |
| No abridged references | 54, 50 | 39, 37 |
| A refused reader asks all again | 59, 60 | 37, 35 |
| Records are not asked of standbys first | 48, 52 (61, 63) | 40, 37 (45, 47) |
| A second sender always sends, though contacts say that the term is crowded | 42, 42 (58, 59) | 46, 43 (46, 43) |
| Holders answer all lookups of their word | 44, 43 (51, 49) | 33, 28 (42, 35) |

- **Ranks.** An answer must leave the credit that the readers before it ask for in a quarter of a second. That demand counts the refused too, so the ranks that pass spread over the whole burst. The earlier cure counted only what was served, and one page swung its threshold by over half.
  Just past the capacity, ranks cost whole answers: without them readers get through by trying again, at a median of 450 ms and not 225.
- **Abridged references.** Five travel as one salted hash, which the reader expands from another's records. Such a page is 0.2 kB. An unknown hash is just a reference to a post that nobody has sent, so no rule of merging changed.
- **One probe.** A reader that is turned away asks one holder again. Not asking at all would flag the readers of a crowd that lasts half a second.
- **Insisting.** Holders that refuse alike would leave a refused reader to [four liars](../bugs/hostile-peers/four-liars-beside-swamped-holders.md). So one that has most of its pages ranks first.

Refusals are paid for as before. The earlier cure kept them out of the reserve, which may have starved tokens.

## The result

Seeds 21 to 23 guided nothing. The old peer is 2348b983, and the new one 41f22f39, which has other changes too.

| Asked for a second | Old | New |
|--:|--:|--:|
| 25 to 30 | all | all |
| 100 | 39, 25, 23 | 57, 51, 51 |
| 300 | 2, 1, 1 | 51, 44, 44 |

Seeds 11 to 13, before the last fix, gave 37, 73 and 69 at 100, and 34, 60 and 55 at 300. Seed 11 had two replicas asleep.

| The storm, before the last fix | Old | New |
|---|--:|--:|
| 400 peers at 10x for 20 s, flagged of 6,100 | 63, 47, 78 | 30, 49, **103** |
| Its p99, ms | 569, 566, 720 | 526, 565, **1,004** |
| 1,000 peers at 20x for 12 s, whole a second | 1,157, 1,080 | 1,179, 1,097 |

That shows neither gain nor loss. **2,000 peers at 20x, where the earlier cure failed, was not run.** Nor was the benchmark of the tail, with this change alone.

## What stands in the way

Both aims are missed on the three new seeds, but for one run at 300. Their sets had six or seven holders at work.

- Refusals take a fifth to a quarter of the set's upload at 300, since a reader asks all seven before it learns that it is refused. It could ask one first, but only contacts could tell it to, and they also count the queries that relays serve. Every reader of a hot term would pay a round trip.
- About a fifth of the pages of records are hedges that were not needed, or go to readers who get no quorum.
- In so small a network, holders are also contacts for their own word.

This wall is behind fewer of the tail's flags than was thought. In one run of its full parts, no flagged search for a rare word or for people had a refusal among its recorded calls. In `common`, about 0.35% of searches were flagged after one, of 0.59%, and most of those were for the tag and a word.

## What failed

| Try | Result |
|---|---|
| Credit for half a second of demand | 43 and 40 at 90, against 61 and 63. Holders then refuse readers before they count as short, and still send spare pages. |
| The mean page, taken from senders that had had little lately | It counted records and missed references, so demand seemed several times too high. 47 against 70 at 300, among 120 readers. |
| Waiting longer before a hedge for records | No gain beyond the noise |
| A smaller margin between records and references | 50 and 52 at 80, against 53 and 54 |
| Every second sender is spare, also in tickets | As good as going by the contacts' word. It would cost a round trip wherever one holder is short and another sleeps. |

**Not built:** relaying the word's plain page and filtering at the reader. It serves `love -x`, which nearly every post matches. If a tenth match, as with two common words, a reader needs 200 posts, or 50 kB.

# What the slow searches for words and people wait for

**Question.** A quarter of all searches are for words of ranks 65 to 4,096, and five times the upload had not made their slowest quicker. These are the full parts of [the benchmark](../../docs/verify/tail.md), with seed 1 and one run each, so a row's shares rest on a few dozen searches.

| | Commit | p50 / p90 / p99, ms | Over 360 ms, % | Flagged, % | kB |
|---|---|--:|--:|--:|--:|
| `words` | ebb0a337 | 162 / 276 / 563 | 5.6 | 0.37 | 99 |
| With [countersignatures](../decisions/countersignatures.md), and cheaper waves of lanes | cbfc5c31 | 158 / 254 / 534 | 4.5 | 0.03 | 79 |
| The same, with a lead-in of 25 s and not 10 | cbfc5c31 | 167 / 338 / 655 | 8.4 | 0.48 | 99 |
| That lead-in, with fewer lanes, fewer rounds and the other changes up to here | 66fe3f71 | 159 / 255 / 464 | 2.4 | 0 | 87 |
| `people` | ebb0a337 | 162 / 254 / 451 | 1.9 | 0.29 | 85 |
| With tickets for a few children too | 6c560cea | 163 / 248 / 419 | 1.7 | 0.23 | 78 |

## Words

The 4.5% of the second row were:

| Searches | Share of the part, % | Over 360 ms, % of the part | What they wait for |
|---|--:|--:|---|
| Several words that must read older ranges | 2.1 | 1.8 | The home's page, and then a wave of children. Their median is 440 ms. |
| Other searches of several words, with a further round | 10 | 0.7 | Lanes that the map lacks, a crowded word's partner, or a look into a claim |
| The same, in one round of lookups | 31 | 0.8 | Mostly a request for records, and then one for proofs |
| One word | 48 | 0.6 | Lanes that the map lacks, and claims |
| The tag and a word | 10 | 0.5 | The tag's lanes |

So the largest cause has nothing to do with upload. A reader learns a word's older ranges only from its home, and two reads in a row take 300 ms if neither is slow.
To ask the children at once, the map would have to hold the ranges of some thousand words. That was not built.

**A wrong guess:** that the lanes which the map lacks are the lab's doing, and that a longer lead-in would remove them. Two of the eight terms with lanes still got them during the traffic, beside the tag, and everything else was slower.
In both runs the last 6 s had twice as many slow searches as the first. So with that code, 18 s after a short lead-in were kinder than a steady state. We did not trace why.
In the fourth row 1.4, 1.6 and 3.9% were slow in the three spans of 6 s, and older ranges were 0.8 of its 2.4%.

## People

Of the 60 searches over 360 ms or flagged in the last row, 24 took further rounds. Nearly all of those were for two or three names, in a list that has split. Fifteen came from slow links. Seven of the eight flagged ones made no further round, and those that we read had three silent holders, or too few contacts that answered.

Nothing was changed for people alone. Beginning on a list's children at its first quorum, as for posts, might save those 24 some tens of ms. They are 0.05% of all searches.

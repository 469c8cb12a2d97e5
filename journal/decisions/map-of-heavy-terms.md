# A map of heavy terms, with no home and no signer

**Problem.** Further rounds of lookups were [two thirds of the slow searches](../measurements/causes-of-the-tail.md). A reader learnt a term's lanes only from its contacts or its home, a round trip late.
It also did not know which term was rarest. A member went by a sketch of its last 4,000 posts. A phone looked up four terms, took one contact's counts, and raced two terms if those were close.

## Who makes the map

| Option | Verdict, by reasoning |
|---|---|
| Homes report to one fixed position, whose holders sign each version | The first guess. Three holders there choose every peer's map, and three at any home can list any text that hashes to them. It needs versions, a tree to spread them, and a way on when its holders die. |
| Peers pass widths on, and the newest wins | Unsigned, 5% of liars are as good a source as the 2% of peers that have read a term lately. Signed, each width needs a lookup to check its signers. |
| Widths guessed from counts | No traffic, but it needs the network's rate, and is wrong at every threshold. |
| Members read each heavy home themselves | 200,000 members make a crowd at each. |
| **The median of five random members, each speaking for itself** | Built. A member's store is already a sample of all posts, and notices already bring attested widths to the members around a home. |

A signature proves who spoke, and the median needs no such proof. Nothing is passed on, so a lie reaches one peer, and there are no holders to lose.

## How good the counts are

This is a model of full size. The corpus of 200,000 posts stands for 150 million, and a member holds each shard with a chance of 7 in 200,000. It uses the peer's code for lists and medians, 20 peers, and 20,000 of the lab's queries of several words.
Repeating each post 750 times makes a large shard more one-sided than it would be.

| The reader goes by | Reads a list of several shards, 1.5 times the shortest | 4 times | Reads lanes needlessly | Of the top 2,048, listed |
|---|--:|--:|--:|--:|
| the words' lengths | 16.8% | 11.4% | 5.1% | |
| 3,000 of one member's posts, as before | 3.4% | 1.4% | 0.33% | 89% |
| 32,768 of one member's | 2.6% | 1.3% | 0.30% | 88% |
| the median of five such | 1.5% | 0.75% | 0.10% | 94% |
| one member's, at most 256 of a shard | 1.0% | 0.48% | 0.04% | 98% |
| **the median of five such** | **0.8%** | **0.44%** | **0.04%** | **99%** |
| the true counts | 0 | 0 | 0.01% | 100% |

**Wrong guess:** that a larger sample was what mattered. Ten times the posts gained little, because most of a member's posts lie in one or two large shards, and share their subject. The bound for each shard gained more than the median did. The median is there for the liars.

A list outlives deletes, and in a small network it would have every word of every post. So a member lists only what three authors have used. The model was run without that rule.

Three liars among five sources choose a peer's map. If a fifth of the honest are away, that is 0.2% of peers with 5% of members hostile, and 9% with 20%.

## What it costs

Computed for 400,000 peers that all search, of which half are members. Headers are taken as 150 bytes a datagram.

| | For each peer | For each member |
|---|--:|--:|
| Counts: five lists of 33 kB every 9 hours | 0.5 MB a day down | 0.1 kbit/s up |
| Widths: five lists of 1.4 kB every 5 minutes | 2.4 MB a day down, 0.2 up | 0.5 kbit/s up |
| Surveys: three calls in each of 224 cells every 15 minutes | | 1.9 kbit/s up |

Sources are drawn evenly from the whole ring, and a survey asks each cell alike, whatever lies there. So no member is asked more than another, and a heavy term's home is never asked. The answers come from spare upload.
An idle client sends nothing after its first map, and members count and survey only when asked. Surveys are most of the cost. Members could share them, which was not tried.

## What it gains

Waits are p50 / p99 in ms, in virtual time. Peers start with exact counts, and fetch the widths by their own calls.

**Pairs of common words,** on 600 peers with full tables: `pairs` with words of 230, 150 and 56 posts a second. These are single runs, with lanes of 60 posts a second.

| | 30th word, 482 searches | Over 400 ms | 100th word, 259 searches | Over 400 ms | One word | Upload for searches, kbit/s |
|---|--:|--:|--:|--:|--:|--:|
| Before | 279 / 660 | 10.6% | 272 / 756 | 15.4% | 134 / 246 | 96 |
| Counts alone | 280 / 553 | 10.0% | 331 / 751 | 35.1% | 137 / 251 | 97 |
| Counts and widths | **192 / 398** | **0.8%** | **210 / 580** | **7.7%** | 139 / 303 | 123 |

So the widths bring the gain, and cost a quarter more bytes. Upkeep was 46 kbit/s in all three, since no map came due in the run.

**The benchmark's part `words` shows no gain,** and the widths make it worse. These rows pool three seeds, against 1991cac5.

| | p50 / p99 | Flagged | One round | kB |
|---|--:|--:|--:|--:|
| Before | 168 / 1,132 | 1.69% | 74.1% | 99 |
| Counts alone | 168 / 1,150 | 1.68% | 74.4% | 99 |
| Counts and widths | 168 / 1,251 | 2.21% | 75.0% | 105 |

That part hardly tests the widths. In its small form the words get their lanes after the map has been fetched, so only 5 of 376 logged scans of those words had a width, and waits were alike with and without (183 / 584 and 189 / 643).

**The widths do pay in `common`,** once [needless reads](reading-beside-lanes.md) are gone, so they stay. This is its small form, with seed 2 and one run each:

| | Several words | One round | kB | The tag and a word | All | Flagged |
|---|--:|--:|--:|--:|--:|--:|
| Counts alone | 262 / 1,161 | 2% | 238 | 294 / 919 | 144 / 861 | 2.0% |
| Counts and widths | **182 / 610** | 56% | 241 | 272 / 745 | 140 / 567 | 0.4% |

**What failed.** At first a search for one word took any width up to two lanes of 60. Such words have relays, so their lanes were read for nothing. On 600 peers those searches went from 31 to 64 kB, and the lanes refused the searches that needed them:
13.7% of all took over 400 ms, against 10.5% with no map. A word by itself now takes a width only up to 80 posts a second.

**Not shown.** The benchmark's crowd for the tag comes from clients, which spread no rumours. So what a rumour gains for the tag with a common word is unmeasured.

Among rare words (`tail --parts rare`, 1,200 peers, one seed), searches for several words took 146 / 310 ms and 45 kB before, and 146 / 297 and 37 after. Reading two unlisted words side by side gave 146 / 290, which is noise, so that race is gone.

**Tests.** `TestTwoLiarsCannotSteerAClientToTheCommonerWord`, `TestAFalseMapCostsNoPost`, `TestAWidthReachesAClientFromAnywhereOnTheRing`, `TestAPeerKeepsItsMapAcrossARestartThoughNobodyServesOne` and `TestALargeShardDoesNotOutweighTheOthers`.

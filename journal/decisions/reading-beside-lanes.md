# What a search reads beside its lanes

**Problem.** With [lanes that last](lanes-that-last.md) and [the map](map-of-heavy-terms.md), a pair of common words still cost 268 kB, and one such search in ten took one round of lookups. Long pages through many lanes ran out of time.
A log of every read of every search showed why: a pair read 11 shards, and abandoned 6.5 of them unanswered.

## Causes and cures

| What the log showed | Cure |
|---|---|
| The home answered before the lanes, with few matches, and the reader began on older children. | Lanes under way count for the matches that they will probably bring. |
| A contact called the first word's home swamped, so the reader began on the second word's lanes too. | A term whose lanes are being read needs no rival for that. |
| Lanes waited up to a late round trip for a swamped home's outline. | They start before that wait. |
| A crowded tag stayed first, because a common word is crowded too. | It gives way to a word that has lanes. |
| The first lane to answer was asked for a full second page at once, of seven holders. | Second pages wait for the other lanes' first. |
| One search in four looked into true lanes as a claim, because one of its first three pages lacked them. | Claims wait for the fourth page. |
| Each lane was asked for the proofs of all disputed posts: up to 3 kB to each of 7 holders of 24 lanes. | A lane is asked only about the dates that some width sends to it, which is one in as many as its number. |
| Each page of a walk looked up every lane again. | Their routes are remembered for a minute, as authors' are. |
| A page that began at the limit of its credit added no debt, so it was not paced. | A later page that began in debt waits for all of it, up to its deadline. |
| One lookup of a wave [waited for silent contacts](../bugs/load/lookup-waits-for-silent-contacts.md). | It goes on once it has an answer. |

## What they gain

`murmur-lab tail --parts common --set peers=1000 --set first-rank=17 --set long-list=70000 --seed 1`, one run each. Waits are p50 / p99 in ms.
The classes have 123 and 174 timed searches, so **each p99 is one or two searches**. The medians, rounds and bytes say more. Later rows also have the day's other changes to the peer.

| | Several words | One round | kB | The tag and a word | Flagged | All |
|---|--:|--:|--:|--:|--:|--:|
| Before | 182 / 851 | 10% | 268 | 336 / 1,151 | 1.4% | 141 / 783 |
| Second pages wait | 187 / 661 | 9% | 280 | 353 / 764 | 0.7% | 145 / 637 |
| And no older children, rival term, wait for the outline or early claims | 175 / 528 | 84% | 173 | 291 / 760 | 6.8% | 141 / 526 |
| And the tag gives way, and lookups go on | 177 / 494 | 79% | 177 | 263 / 575 | 0% | 142 / 391 |

The second and third rows also had the trial of claims below. The changes within a row were not measured apart.
**Seed 2 is worse on both sides.** Several words went from 194 / 1,450 ms and 359 kB to 182 / 610 and 241, the tag and a word from 375 / 1,450 to 272 / 745, and all from 145 / 1,092 to 140 / 567.
The small form of `words` did not change: 188 / 613 before, and 183 / 584 after. No part was run at its full size.

Flagged pages of a client's walk through 1,350 posts in 64 lanes, beside two liars, on three seeds:

| | Paced by what a page adds | Paced by the whole debt |
|---|--:|--:|
| Lanes looked up for each page | 4, 3, 4 | 1, 2, 2 |
| Routes remembered | 1, 1, 1 | **none in 15 walks** |

Such a page still uploads about 170 kB, which is what the budget allows in 1.75 s. So a walk with no pause gets a page in that time and no sooner, and there is no slack for wider terms.

## What failed

- **A fixed patience with remembered routes.** The first lanes of a wave start before the reader is short of upload, so they were given 450 ms, and were then read again on new lookups. Most pages were flagged. The reader now judges its upload when that time is up.
- **No tickets for over two lanes.** We had guessed that letters swamp the lanes. Pairs took 201 ms at the median against 175, and no fewer bytes.
- **Holding a swamped home back until the lanes fall short.** Several words then had a p99 of 929 ms.
- **Trying a claim of many lanes by eight of them** (87c134b4, removed). A true width leaves hundreds of posts in the first four lanes of its epoch or the one before, so those would do as evidence.
  But four liars could then hide a lone post in another lane, which `TestFourLiarsHideNoLanesWhoseLastHasAPost` forbids. **The right answer has a price.** An inventor of 64 lanes beside two absent holders costs a reader 320 lookups and as many reads.
  In one seed of the benchmark, searches with over 200 lookups were 0.75% of those for rare words, but 9 kB of their mean and half of their slow ones. In `words` they were 3.5%, and 16 kB. We take them for such claims by their shape. Seals in pages might end that.

## Not cured: a thin uplink

At 250 kbit/s a page of 32 lanes still never comes (`TestKnownBugAThinLinkGetsNoPageFromManyLanes`). Three to nine lanes answer in time, with or without the cures above.

| Option | Verdict |
|---|---|
| Remembered routes | Built. The reads alone are about 45 kB, or 1.4 s of that link, and only lanes that have answered are remembered. |
| A cursor that carries the lanes that were read | By reasoning, no page would be whole: a lane's word is good for 10 s, and a post can be dated back. |
| Lanes by slices of the date | A silent term's first page needs every lane all the same. By calculation, slices of 4 ms leave 13 of 32 lanes to read for a page of 20, and 23 for one of 100. |
| Tickets alone, with no request of the reader's own | About 1.4 kB a lane, so at the link's limit too. Not built. |

So a whole page needs somebody else's upload, as a relay's or a gateway's, or more time, as `patient=true` gives.

## One lane's count

Shortage of upload doubles a term's rate, and a rate that calls for no more lanes is one lane's count. Over one second that gave 88 for a true 50, and so 12 lanes where 6 were meant.
Such a count now raises the rate only by the part of 4 s that it spans. `TestLanesThatAreShortOfUploadGetMore` then passed on six seeds. Confirming counts from half the rate, once a replica had seen shortage, did not help: the replica that doubles has mostly seen none yet.

# A hot page does not wait for votes that it does not need

**Problem.** In one storm on 4,000 peers (seed 20101) the hot tag had a p99 of 960 ms, with 4.3% flagged, nearly all in four seconds. On 100,000 peers a quarter of all searches in the event's first three seconds took over 400 ms.
Figures are in virtual time unless they are of that run.

## Three holders away

**Wrong guess:** that the tag split at that moment, and the new lanes were to blame. It has 15 posts a second there, and never got a lane. A log of every root's turn showed this instead:

1. One of the seven holders was hostile and silent, and two stalled. Roots search for a page that proves itself only from 18 posts a second, so they depended on the four votes that were left.
2. One of those was a standby's, which lagged, and [four votes lose to five older ones](four-votes.md). So the page stood still for four seconds.
3. A relay held each reader for 0.9 s if its page was three ticks old, although that page was still proven. The wait was meant for a relay that had been idle.
4. Once pages of four votes came, every reader asked the three others. One woke, found that crowd, and was busy, which flags an answer.

All that time the holders had twenty posts of the last two seconds, which need no vote.

| Option | Verdict |
|---|---|
| Readers do not check four votes, or pass a busy holder | A weaker rule against four liars. Not built. |
| Roots search from a lower rate | Not built. It gives up signed pages, which are complete and carry the second page, when nothing is wrong. |
| **Failing five votes, a root serves the posts that three voters list, if those prove themselves** | Taken. It costs no further request. |
| **A reader takes new posts as the proof if a ballot has four votes, or cannot be counted yet** | Taken. A relay could always have sent the same posts with no ballot, so a liar gains nothing. |
| **A relay waits for a newer page only while its feed is starting** | Taken. |

With all three, that seed's tag took 129 / 294 ms in a run of 22 s. In the whole run, with the same stalls and all of that day's other changes, it took 122 / 248 and none was flagged. All searches went from 154 / 527 ms to 147 / 329. A second run of the old peer gave the tag 1,075 ms.
They were not run apart in the lab. In the tests, 74 of 83 searches took over half a second without the last, and 166 searches sent 498 requests to absent holders without the first two. Each test now allows at most 4 and 10.

**Cost.** While three holders are away, a page may skip posts of the last 6.5 s, as a brisker term's always may. A term of under seven posts a second still has its four votes checked.

## A flare's first seconds

Contacts leave the holders out of their routes once posts pour in, since pages then need no votes. But the first pages are from before those posts, and have votes. Each reader then looked the holders up again, at the same busy contacts.
Contacts now name the holders for a flare's first three ticks.

    murmur-lab run tail-tag --peers 2000 --for 5s --seed S --posts FILE

| Seeds 1 to 3, each row added to those above | The tag, p50 / p99, ms | All searches of the first two seconds: over 400 ms | Flagged |
|---|--:|--:|--:|
| Before | 161 / 582 | 234 | 55 |
| The three changes above | 148 / 522 | 250 | 49 |
| **Holders are named for 1.65 s** | 141 / 397 | 144 | 41 |
| Roots poll four times a tick until the page is full (not taken) | 138 / 398 | 168 | 32 |

With 1.6 times the crowd (`--peers 3000 --set crowd=14% --set warmup=12s --set lead-in=3s`, seeds 4 to 6):

| Holders are named for | The tag, ms | Over 400 ms in the first second | In the second | In the next three |
|---|--:|--:|--:|--:|
| (before) | 170 / 496 | 298 | 102 | 217 |
| 1.65 s | 146 / 411 | 108 | 76 | 269 |
| **3.3 s** | 142 / 438 | 106 | 76 | 303 |

The two times are alike here. The longer was taken because the onset on 100,000 peers lasted three seconds. Its slowest kind, with over 15 lookups for one page, looks like this cause, but those searches' calls were not kept and the cure has not run at that size.
The last column is worse, and a search took 6% more bytes. The first row also lacks other changes of the same day, so the cause is not known.

## One relay at a time

A strained reader asked one relay after another, and about three in ten fail. [Probes](rare-words.md#what-was-tried-for-the-hot-tag) had not helped. The same larger crowd, for 12 s:

| Two relays at once | The tag's first pages: p99 by seed, ms | Over 400 ms, of 45,300 | kB a search |
|---|--:|--:|--:|
| never under strain | 374, 357, 354 | 258 | 27.9 |
| after two failures | 367, 344, 345 | 223 | 28.6 |
| **after one** | 319, 350, 321 | 156 | 28.3 |

Over all classes the searches over 400 ms hardly moved after the onset (641, 702 and 628), so others pay for a part of it.

## What is left

- **The first 0.3 s.** The tree is cold, and a reader waits 250 to 450 ms for its first page.
- **Shed routes.** A reader with votes needs four contacts, and busy ones can still deny it those. A hash of the holders in place of their names would fit every route, with the relay supplying the list. It was not built.
- **Neighbours of the home.** On 100,000 peers the 600 members before it sent 550 to 800 kbit/s throughout, mostly for lookups, and rare words had 1% of flags where all searches had 0.4% before the event. A reader with a rumour needs only two routes, but contacts judge the crowd by the lookups that they see.
- **A tag and a word** did not gain from any of this.

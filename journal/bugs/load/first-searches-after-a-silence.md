# The first searches for a word with silent lanes lack its posts

**Fixed** in small networks. A later run of 400,000 peers showed three more causes: [mimics](mimics-stop-votes-on-silent-lanes.md), [a backlog](backlog-stops-votes-on-silent-lanes.md), and [a busy home](voting-home-refuses-dates.md). **Found by** the audit of a storm of 100,000 peers (seed 9611, at a61ae365).

**How it shows.** 15 flagged answers lacked a saved post, 56 s after the traffic and with every fault healed. That breaks promise 1. None lacked one without a flag.
The report explains five. Four are first pages of "the" or "a", from the audit's first 200 ms. The fifth asks for one millisecond of a word with 64 lanes.

## Causes

**1. Advice of a crowd outlasts its relays' pages.** The first readers were sent to relays at once, though nobody had searched for 56 s. One lookup at a contact stands for about 95 searches at that size, and relays are advised from 12 a second. By reading, either of two rules can do that, and the record does not say which did:

- A contact takes a rate over its last 16 lookups, up to now. So it falls only as one over the silence: 15 × 95 / 56 s is 25 a second, less for the time that those lookups took.
- A notice of the lowest level stands for 32 lookups at its rate, up to a minute.

Both grow with the square root of the network's size, which is why small networks do not show it. A tree's pages last for 9.5 s after its roots have stopped. Its levels stop one after another: one of 160 members still polled 14 s after its last reader.

**2. A cold tree can need longer than a reader waits.** Among 280 members, the holders began their votes 440 ms after the first search, and took 330 to 430 ms to read 64 lanes. Readers had the page after 780 to 980 ms.
A reader with no sure page gives up at 1,250 ms. In the storm, relays that were first asked at 101.56 s had given no page by 102.93 s. The votes were not recorded, so it is inferred that they were the slow part.

**3. The holders come last.** A reader asks them only when no relay is left to try, even if no contact has shielded them. It walked through 7 to 11 relays, and asked the holders at 1,140 and 1,240 ms, or never.

**4. Reading 64 lanes oneself can take too long as well.** The fifth reader used no relay. It began 320 lookups at 131 ms, and their answers came until about 900 ms. It began 480 more meanwhile, of which none was answered; the record does not say how many left its queue.
Its reads were then answered in order, one every 8 ms, and two thirds never were. That is the pace of 1 kB a request at 1 Mbit/s, so its own upload seems to be the limit. A holder's vote makes the same reads, which would explain cause 2.

That guess was half right. Links carry 5 Mbit/s, and a request is 0.2 to 0.3 kB. Both of that reader's paces are about 50 kB a second, which is what a peer has while it repays a debt of upload. So it had probably spent its credit, which two such reads did.

## Fix

[Reads of many lanes](../../decisions/reads-of-many-lanes.md) has each change's gain, and what was weighed.

| Cause | Cure |
|---|---|
| 4 | A read no longer hedges against its own link's queue, which halves its upload. Most contacts send only a hash of their route. |
| 2 | A waking root has the holders vote while it samples the lanes. A reader that two contacts send to relays waits until its deadline. |
| 3 | Left as it is, since relays now have a page long before a reader could make one. But a reader that the lanes turn away now asks for relays too. |
| 1 | Left. A contact among 400,000 peers sees one search in 130, so 12 a second are one lookup in 11 s. It cannot tell that from silence within 9.5 s. A cold tree is also as quick now as a read of all lanes. |

**Left.** A query with dates has no relays. In the second test, 1 to 9 of the 90 such queries still lack their post, and are flagged; 21 did before. Some members hold eleven of the lanes there, and in a large network hardly any holds two.
By calculation, a reader that has no credit left still needs over 1.75 s for 64 lanes and a query with dates.

## Tests

Both were expected failures in `internal/lab/hostile`, with 64 lanes and 15 readers.

| Test | Lacked a post, seeds 1 and 2 | What stands in for size |
|---|--:|---|
| `TestReadersWaitForRelaysThatHaveGoneCold`: 280 members, 35 searches, 31 s of silence | 15, 11 | The holders are far away. With usual links all 15 answers were whole. |
| `TestFirstPagesLackNothingBesideManyQueriesOfSilentLanes`: 160 members, 90 other queries at once | 13, 14 | Members hold about two lanes each, so they are busier than in the storm. |

Both now pass on seeds 1 to 16. Those share one ring, so the second's workload was also run on three others, once each, and passed.
The first test's holders remember the lanes' routes, which the storm's did not. So we also sent 100 readers within 0.4 s to holders that had never voted and had to look every lane up.
With the storm's delays the slowest took 1,004 ms, where it had taken 1,320 and two had lacked posts. With all seven holders far away it took 1,682 ms, which leaves little time. Those are one run each.

## Earlier attempts

One run each, unless it says otherwise. None is kept.

| Attempt | Result | Why not |
|---|---|---|
| A contact forgets a query's lookups after a lull of over 9.5 s in which it expected eight | No gain was measured: the only runs had no cold tree. | It leaves the notices. And without any advice, beside 50 other queries among 280 members, 4 of 15 answers were flagged and 3 were empty. With old advice all 15 were whole, so the relays are the better way. |
| Unshielded holders are asked once two relays are late | The first test: 8 lack a post, not 15. | With usual links readers were up to 250 ms slower and mostly sent twice the bytes. It also sends a new crowd to the holders. |
| A reader gives up at 1,450 ms, or at 1,750 | In two runs of the first test, 0 and 12 lack a post at 1,450 ms, and none at 1,750. | The storm's tree had no page 1,450 ms after its first reader began, so the shorter wait is too short. Both hold every stuck search for longer, and neither was tried under load. |

**Wrong guess:** that a tree is cold after 10 s. Silences of 11 to 23 s, among 160 and 240 members, still got pages in about 200 ms.

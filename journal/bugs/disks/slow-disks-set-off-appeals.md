# Slow disks set off a storm of appeals

**Found by** the lab: `murmur-lab run faults --peers 200 --load 20 --for 10m`, on an idle machine with 32 cores and one disk. **That run has not been repeated with the fix.**

**How it showed.** From the doubling on, about a tenth of all posts were saved. 4,311 writes did not resume, and 35% of all answers were flagged.
One search of the audit lacked a saved post under a flag. That post was not lost: all five of its replicas' stores still have it, and they had been too busy to answer.

| 30 s of that run, up to | 240 s | 300 s | 420 s |
|---|--:|--:|--:|
| Posts saved, of about 1,500 | 1,420 | 359 | 77 |
| Reply to a pending post, p90, in s. It waits for its outbox. | 2.5 | 5.8 | 5.2 |
| Peers that sent over 700 kbit/s | 2 | 71 | 77 |
| Mean upload for membership, kbit/s | 43 | 90 | 122 |
| The machine's processors in use | 68% | 78% | 79% |

The report said "11% busy", because it counted only the lab's own process. It now adds the peers'. Each of those writes about 0.5 MB a second at this load, all to one disk.

**Cause.** In virtual time, the same faults with syncs of 100 ms showed no such trouble up to 340 s, where that run was stopped. Thirty peers with syncs of 1.5 s and no fault showed it.
A round lasts 2.5 s, so first tries failed, and writers took the replicas for hostile. From then on every request to them was also sent through their neighbours, after 0.3 s.
A summoned replica that cannot sync in 1.5 s signs an excuse, which draws four more summonses and a trial by sixteen. Those are paid for ahead of writes, and a compelled replica that is still too slow resigns.
With appeals switched off, the same peers kept up even at 2.5 s.

**Fix.**

- Each request gets 7.5 s before it is appealed, as a writer's first always did. By then a slow disk has it, and answers the retry at once.
- A fellow is not enlisted against a replica that says that it is at work, nor before it could have said so.
- A neighbour whose own disk could not answer a summons in time delivers no appeal.

| 30 peers at load 20: posts saved in the third 30 s, of 227, and kbit/s for membership. One run each. | Syncs of 0.7 s | 1.5 s | 2.5 s |
|---|--:|--:|--:|
| Before | 211, 116 | 95, 358 | 0, 245 |
| No appeal in a first try | 208, 109 | 149, 243 | 19, 243 |
| The first two rules | 212, 28 | 202, 138 | 0, 232 |
| Those, and peers that are short for upkeep refuse appeals and trials | | | 37, 256 |
| Those, and nobody resigns | | | 45, 232 |
| Those, and no trials | | | 46, 142 |
| **All three rules** | | 221, 24 | 237, 29 |
| No appeals at all | | 219, 24 | 217, 30 |

With the fix, 100 peers in virtual time had the same kinds of fault, and syncs that vary around 0.7 s. The 1,348 posts that the first kills left pending fell to 402 in two minutes,
and 797 were saved in the 30 s up to 300 s, against 742 new ones. That run was stopped at about 310 s, with 643 pending.

**Cost.** Where replicas serve only their neighbours, every post waits 7.5 s, and not just a writer's first. Nobody is banned among neighbours whose commits all take over 0.75 s.

**Left.** From about 2 s a sync, leases lapse and answers are flagged: `TestKnownBugDisksThatAllSyncSlowlyFlagAnswers`. A lease counts from the start of a poll and needs that poll's entries on disk, so it cannot be renewed in time.
Polling again before that sync has ended would move the bound only from 1.9 to 2.25 s, on paper, and was not built.
With syncs that vary around a median of 1.2 s, 40% of answers were flagged and 93 of the 227 posts saved.

**Test.** `TestSlowDisksSetOffNoStormOfAppeals`. Its three cases had 4,124, 21,810 and 34,349 summonses for 160 posts, and now have 111, 144 and none.

That test stopped flagging, probably since [polls no longer wait for their fetches](../load/busy-range-loses-every-lease.md#a-date-for-each-stretch). It flags nothing with syncs of 3 s on six seeds, of 4 s on two and of 6 s on three. It is now `TestDisksThatAllSyncSlowlyFlagNoAnswer`.

# A busy range lost every lease, and saved nothing for a minute

**Open,** with one cause fixed. **Found by** a storm on 100,000 peers (d9ae4380).

**How it showed.** Four of 50,000 ranges had no quorum for writes when the audit ended, 76 s after the traffic. In one, all five replicas were honest and awake, and all were `catching-up` from 58 s on, but for moments.
None said `replicas_lost`. A replica that lacks votes says that within 25 s, so these probably had their votes and waited for copies. The run kept no logs, so that is an inference, and we do not know which shards lay there.

**A small network that does the same.** Twenty peers in virtual time, of which a range's nine voters upload 200 kbit/s. Ten clients send it 60 posts a second for 60 s.
Three replicas freeze at 1, 8 and 16 s, and all wake at 30 s. From 40 s no replica has a lease, and nothing is saved until 20 to 40 s after the last post. With two naps the range is saving again by 55 s.

**What holds the leases up,** from a trace of each replica's partners:

| Cause | State |
|---|---|
| A replica that is behind fetches from the share Vital, whose weight is 4. Pages has 24 and Storing 18, and both go on being spent while nobody can serve. | Fixed: Copying, with 36, pays when Vital is short. |
| A partner's changes are one list for all its stretches. While any are unfetched its report counts nowhere, so the quiet ranges beside a busy one lapse too. | Open. A tag does not say where its entry lies. |
| A replica without a lease still stores what writers send. Its fellows must copy that too before they have leases, though none of it was acknowledged. | Open |
| A copy of over eight entries is logged as a span, so every fellow must compare again. Replicas that had all the data then wait for each other. | Open |

**The fix by itself.** A sleeper that has missed 900 posts, and wakes while readers swamp its fellows, serves after 8 and 7 s on two seeds. It took 24 and 25 s (`TestASleeperCatchesUpWhileReadersSwampItsFellows`).
Those bytes come from readers' pages while the copy lasts. We have not measured what that costs searches in a storm.

It does not cure the three naps. The table has the posts that were pending at 60 s, of 3,600, with one run for each seed.

| Change | Three naps, seeds 1 and 3 | Two replicas restart, seeds 1, 2 and 3 |
|---|---|---|
| None | 2,666 and 2,656. Seed 2 was stopped at 55 s, with 2,589. | 147, 59, 27 |
| Copying pays for vital repair: chosen | 857 and 953, but 2,611 on seed 2 | 1, 183, 28 |
| That, and a refused pull is repeated for 1.5 s | 2,332 on seed 1 | 4 on seed 1 |
| Only the repeated pull | 2,624 on seed 1 | |
| A sleeper's backlog is pulled like new posts, from Copying alone | 1,382 on seed 1 | |

**A wrong guess.** Our first form of the fix changed nothing, to the post. A request is admitted once before it is read, by its class, and that check still asked Vital.

**Not reproduced.** Two of the four ranges had two and three hostile replicas. Those may refuse their copies, so that a lease needs every honest replica, and one that is behind stops the range.

**Next.** List changes by stretch, and log as spans only first copies.

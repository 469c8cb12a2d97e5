# A range that lost all its holders saved nothing

Fixed for a loss of seven or eight voters, but not of nine. **Found by** the project's own documents.

**How it showed.** From 435 members on, seven neighbours died, and posts for their range stayed pending for a day. Five were enough if both standbys had yet to make a copy.

**Cause.** A fenced set saved only if a replica's history went back to the founding, and only holders have such a history. But all that saving needs is to know which sets must be fenced.
A voter with no copy knows that: it forgets a set only once three replicas have renewed past it, with their voters' leave.

**Fix.** Such a voter's sets are taken on like a lone survivor's, and whoever has taken them on may save once they are fenced.
The range still has no past, so it is flagged exactly as before: until holders return, or its loss is accepted.

| Weighed on paper | Why not |
|---|---|
| Giving that voter a past | It does not know what the replicas owed, and it keeps no breaks. |
| Letting both flanks' fences free a range that knows no set | A side whose standing has crept can have both flanks honest. Five deaths there would let it save beside a whole range. |

**That fix often missed a loss of eight.** That case failed in 7 of seeds 1 to 16, and the runs that we followed were still stuck after 270 s.
The last voter alone lists the set from before the loss. The member that was evicted first may be in no set of the four new replicas, since they became voters only by its going.
They take it for a liar's invention, and leave that voter's report out. They renew each other's leases, so they never count as stuck, which would have made them believe it.

**A cure that was taken back, and restored.** In a0d4922d a replica with no past took a member that it had fenced or retired itself for a real one. That case then passed 32 seeds of 32. But two other tests failed on seed 1:

| Test | How it failed | Failures with the cure | Without |
|---|---|--:|--:|
| `TestASideThatRetiredTheRestBringsItsProfilesAndNoDeletedPost` | A post was never saved on the side that had retired the rest. | 1 of 12 | 0 of 8 |
| `TestABusyRangeGoesOnSavingAfterThreeNaps` | 6 posts were saved in the last 20 s. | 1 of 8 | 0 of 4 |

Both were faults of the peer, which the cure only drew a schedule for: [leases that lapsed every 40 s](leases-lapse-beside-strangers.md), and [sleepers that joined on one poll](../load/sleepers-join-on-one-poll.md).
With those fixed the cure is back, and a loss of eight saved in 14 tries of 14, after 41 to 44 s. It now counts only the fenced that lie among the range's own sets on the ring.
With any others, a lone liar could have kept the range in doubt after all its own members had returned.

**Left.** A loss of nine. With a third lost, one range in 20,000 loses all nine, where one in 2,200 loses seven (computed).

**Tests.** `TestARangeThatLosesAllItsHoldersSavesUnderTheFlag` failed before. `TestAllHoldersBeyondACutHideNoPostThatIsSavedWithoutThem` is the guard. `TestKnownBugARangeThatLosesAllItsVotersSavesNothingInALargeNetwork` shows the rest.

# A snapshot at its original's own address makes a second side

The promises now assume that this is not done. It is in e1afeaa too. **Found by** an independent, model-run test of [the fix for new addresses](copy-at-a-new-address.md).

**How it shows.** One of five peers runs on one side of a cut, and its snapshot on the other, both at the same address. After about two minutes both sides save, and one gives whole answers without the other's posts. The network was whole again within seconds of the heal.

**Why no fix exists.** The snapshot's side sees a restart. The original's side sees only a cut. Each would have to doubt every restarted member, and no network with two of five down could then restart a third.

The first promise demands that writes resume after the loss of three replicas, so that side must go on.

**Tests.** `TestKnownBugASnapshotAtItsOriginalsAddressMakesASecondSide` shows it. `TestWritesResumeAfterTwoDeathsAndARestartAmongFive` is its twin: the same steps, but the three beyond the cut are dead.

## Two snapshots at new addresses

Their originals save a post with a third replica, for the 18 s that a standing lasts. The snapshots and the set's other two are four of five, and answer without it (`TestKnownBugCopiesOfTwoReplicasHideAPostOfACutsFirstSeconds`).

| Option | Verdict |
|---|---|
| The originals take a census before each write | A round trip to a sample of the network for every acknowledgement. It would also miss a post from between the snapshot and the cut. |
| Take every restart at a new address for a backup | Its twin is a crash while two fellows restart with new addresses. Their range would be flagged for a day, and so would a whole network that has moved. The promises allow 60 s when all restart and a fifth stay away. Not built. |
| **The operator deletes the `mark-` files** | Chosen, as for [any snapshot](../../decisions/snapshots-nobody-can-notice.md). `TestDeclaredCopiesOfTwoReplicasHideNoPostOfACutsFirstSeconds` and `TestADeclaredCopyAtItsOriginalsAddressMakesNoSecondSide` show that it is enough in both cases. |

**An attempt.** A peer at a new address was made to count as a copy only while some member is silent, in renewals and roll calls. It also had to forget that it had caught up, since it renews before it learns its address.
That flagged the answers on four seeds of four, and the models held. But two new addresses beside one crash then kept a range flagged until the third replica returned, and `TestThreeOfFourAtNewAddressesGoOnWithoutTheFourth` failed. It was not kept.

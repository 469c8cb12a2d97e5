# Members that vote on both sides of a cut let both save

**Open.** **Found by** [the model](../../../docs/verify/model.md).

**How it shows.** Liars, or snapshots that run beside their originals, are counted on each side of a cut. With 12% of the members, or one voter of a set whose other eight are split evenly, both sides save.

**Cause.** Two quorums must share an honest voter. [Larger ones](../../decisions/what-cannot-be-fixed.md) only move the bound, and stop more writes, so none was tried.
The flags of a split are what covers a small network, and [an attempt to spare those](a-split-flags-every-range.md) gave wrong answers.

**Tests.** `TestKnownBugASnapshotAtItsOriginalsAddressMakesASecondSide` and `TestKnownBugASnapshotAndItsOriginalEachGiveASetItsFifthVote` show it with snapshots. No test of peers has liars do it.

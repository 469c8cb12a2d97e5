# Holders that returned after a day were never copied from, and dropped the only copies

**Found by** an independent, model-run test of faults that last days, in virtual time.

**How it showed.** The three replicas that had saved a post stopped, others joined ahead of them, and they returned after 25 hours with their disks intact.
The post was not found, and there was no flag. Ninety minutes later it was on no disk.

**Cause.** After its day a doubt forgets the owed sets, so nobody polled the three. They then dropped their copies on the replicas' word that nothing was lacking.

**Fix.** [That of a long cut](long-cut-loses-writes.md): a peer that returns brings what it holds, and drops only what a comparison shows on three replicas.
When a member leaves, its neighbours note which ranges it held, and keep that past its day. So one holder is enough, after any length of time.

**Rejected.** Keeping the owed sets for ever. They would grow without bound, every newcomer would inherit them, and they name nobody on the other side of a cut.

**Tests.** `TestHoldersThatReturnAfterADayBringTheirPostBack`, `TestASpareCopyGoesOnlyAsFarAsItsReplicasHoldIt`, and for the rate `TestTwoThatReturnCannotPlantAPostPastTheRate`.

# A peer whose disk hung kept its place

**Found by** a tester, in a recorded run with each peer on a file system of its own.

**How it showed.** One of twelve disks was frozen. A minute later that peer was still one of five replicas, with no lease, and the others named no problem.
Two neighbours then crashed, and 18 to 29 of 40 words stayed flagged until the disk returned. Had the peer been killed, none would have been.

**Cause.** Only the goroutine that renews leases could resign, and it waits for the disk. The overlay went on answering, so nobody evicted the peer.

**Fix.** `Replica.watchDisk` applies the rule for a full disk from outside that goroutine: a member resigns once its lease has lapsed, if another can take its place.
It does not return as a missed replica while the disk is stalled.

**Not chosen.** Resigning on the stall alone. A replica with a lease still answers searches rightly.

**Cost.** A goroutine that wakes every 3 s. For the 16 s or so before it resigns, a neighbour that stops still counts on its vote.

**Tests.** `TestAFrozenDiskGivesUpItsPlace`. `TestANetworkRecoversWhenAllItsDisksThaw` guards the new risk, that all resign together.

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

## Among five members or fewer

Nobody can take the place there, so the peer stays. A second tester found two faults that follow from that.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With two of five disks hung, a device that posted once a second got only `pending`. | Their stores counted as backlogged, so two answers in five asked it to slow down, whatever its pace. | A stalled store is not backlogged. | `TestTwoFrozenDisksOfFiveDoNotSlowAWriter` |
| Newcomers stayed out for two minutes. | A member gives a turn only while it has its leases. | One whose disk is stalled lets them in. | `TestAFrozenDiskKeepsNoNewcomerOut` |

**Not shown.** By reading, the step that a thaw releases goes by the time at which it began, so the peer might join again while it is behind.

# A read's alarms multiplied, and it spun

**Found by** CI. `TestTwoLiarsInManyLanesLeaveLongPagesWhole` ran on without end once other changes had moved its schedule. A profile showed one read in `askRelays`, searching a long list of alarms.

**Cause,** by reading. A relay's time to answer includes the reader's upload queue, which is another at every step. So each step set a new alarm for every waiting relay, and each alarm made a step.
In virtual time that goes on at every nanosecond. On a real clock it would take a core until the relays are late.

**Fix.** `Canvass.Due` leaves no alarm. It bounds only the wait for the next event, after which the caller asks again if it still cares. That also ends the steps for peers that had long answered.

**Cost.** One transcript had rested on such a stale alarm. On a later page, after one relay has refused, the third is now asked when the second fails or is late, and not when the first would have been late.

**Tests.** That one, and `TestATimeThatDriftsCostsOneEvent`.

**A failed attempt** (a33f5daf) kept the alarms, and set them a millisecond apart once there were 256. `TestANetworkKeepsItsPaceAtThreeTimesItsPostsAndRecovers` then failed on CI's seed.
It passed once with a bound of 4,096, so we took that, which was tuning to a test. It failed again with the same figure. That test had [a cause of its own](../load/pace-swings-when-processors-are-short.md).

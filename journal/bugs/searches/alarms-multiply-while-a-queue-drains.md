# A read's alarms multiplied, and it spun

**Found by** CI. `TestTwoLiarsInManyLanesLeaveLongPagesWhole` ran on without end once other changes had moved its schedule. A profile showed one read in `askRelays`, searching a long list of alarms.

**Cause,** by reading. A relay's time to answer includes the reader's upload queue, which is another at every step. So each step set a new alarm for every waiting relay, and each alarm made a step.
In virtual time that goes on at every nanosecond. On a real clock it would take a core until the relays are late.

**Fix.** Beyond 4,096 alarms, new ones are a millisecond apart, and up to 2 ms late.

**Better, and not tried.** Forget at each step the alarms that `Due` has set, since it sets them again.

**Tests.** That one, and `TestAlarmsThatDriftStayFewAndNoneIsEarly`.

**A wrong guess.** With bounds of 256 and 1,024, `TestANetworkKeepsItsPaceAtThreeTimesItsPostsAndRecovers` failed on CI's seed: short of processor time, the network saved 5.1 posts a second, where 5.6 are demanded.
It passed once with 4,096, so we took that. It then failed with 4,096 too, with the same figure. So the bound is probably not the cause, and one seed does not replay that test alike. It had passed three times before this fix. That is not traced.

# A network of three or four never forgot a departed peer

**Found by** an independent, model-run test of the fixes to replicas.

**How it showed.** Four peers were reinstalled one at a time, over a minute apart. After the third every answer was flagged. After the fourth all four were cut off,
and no post was saved. New peers did not help, and only the day would have ended it. The last release does not do this.

**Cause.** The [fix for early birds](early-birds-cut-off.md) struck nobody unless five members were left alive. In a smaller network every replacement then added a dead seat,
until the living were half of the baseline, and then a third.

**Tried in vain.** The test replaces every member twice, in six small networks.

| Rule | Networks that fail |
|---|--:|
| Strike only while five are alive (the bug) | 5 |
| Strike only while over five seats are left | 5 |
| Strike only while four are alive | 2 |
| No floor | 0 |

A floor of five seats looks as if it bounded the dead at two. But three living, two dead and a newcomer are four of six, which is under the 72% that a strike takes, and the next stop makes a split.
To strike with less would make peers whole more easily, and the model does not check such a rule.

**Fix.** The floor is undone. The share that a strike takes is again that of the last release, and of the model, which never had a floor.
The advice for `settling` spoke of five peers, and now says when it takes more peers to end it.

**Cost.** After peers have gone to sleep one by one, the first to wake save nothing until the last sleepers return, or for a day. With the floor, 6 of 10 such networks saved.
They still find posts, flagged. That takes a whole network going to sleep and its last members staying away; this bug took only routine upkeep.

**Tests.** `TestASmallNetworkOutlivesEveryMemberBeingReplaced`. `TestTheLastFewToSleepAreNotTheWholeBaseline` asserted the floor itself, and went with it.
`TestEarlyBirdsFindPostsWithoutTheLastTwoToSleep` still expects the writes to fail.

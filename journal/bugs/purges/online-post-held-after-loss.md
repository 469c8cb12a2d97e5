# An online device's posts were held for a day after their author's replicas died

**Found by** a tester, in a recorded run of 442 processes, and then narrowed to 20.

**How it showed.** The five replicas of an author's shard died while her device took 30 ordinary posts. The range saved again within a minute, but all 30 were held as `flag` until its flag ended. Two posts alone were saved.

**Cause.** A post counted any 10 s between two of its own calls at its author's shard as time offline, in which a purge could have passed. But only four failing rounds run at once, so a post behind others waits longer than that for its turn.

**Fix.** The device notes since when its rounds have reached the network without such a gap. A post's wait for its turn within that spell is no gap, and nor is the pause that the schedule puts after swamped replicas. Waits for the rate or the member still count, and so does the whole wait if the device has heard of a purge meanwhile. The same goes for the rule that lets an online post pass an ended purge.

**Not chosen.**

- One vigil for each author. A gateway's line is full of other authors' rounds, so a lone post still waits over 10 s with no call at its shard.
- A read of the recalls every few seconds for each waiting author, outside the line. It is exact, but adds reads in proportion to the backlog just when the network is swamped, which the line exists to prevent.

**Cost.** A whole purge can pass while a post stands in line, and all its holders can then be cut off before the post's turn. That post is now published and not held. The purge still deletes it when they return.

**Tests.** `TestAnOnlineDevicesPostsAreSavedAfterTheirAuthorsReplicasDie`, `TestAWaitForItsTurnBreaksAVigilOnlyIfTheDeviceWasAway`.

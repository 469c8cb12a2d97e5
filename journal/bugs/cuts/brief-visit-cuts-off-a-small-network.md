# A member that comes for ten seconds cuts off a small network

**Open.** **Found by** a tester, who was trying to break [the fix for returners](returners-cut-off-a-small-network.md). The sixth release has it too.

**How it shows.** Two of five members are dead, and the other three save. A newcomer or a sleeper comes, and stops cleanly 10 s later. The three are then cut off until one of the others returns. No post is lost.
A visit of 20 s or more did no harm among six. A second nap does the same as the stop.

**Cause,** by reading. The three seat the visitor, which makes the baseline six, and need about 20 s more to drop the dead. `Farewell.verdictOnSeat` calls a wait vain, since under five members run.

**A fix to try.** The verdict is `Needed` while the others are whole only with this peer, and still list silent members that they can now drop. That does nothing for the nap. We have not tried it.

**Test.** `TestKnownBugABriefVisitCutsOffThreeOfFive`.

# A member that comes for ten seconds cuts off a small network

**Fixed** for a clean stop, and for [a split side](visitor-cuts-off-a-split-majority.md). Open for a crash or a nap among whole members. **Found by** a tester, who was trying to break [the fix for returners](returners-cut-off-a-small-network.md). The sixth release has it too.

**How it shows.** Two of five members are dead, and the other three save. A newcomer or a sleeper comes, and stops cleanly 10 s later. The three are then cut off until one of the others returns. No post is lost.
A visit of 20 s or more did no harm among six. A second nap does the same as the stop.

**Cause.** The three seat the visitor, which makes the baseline six, and need about 20 s more to drop the dead. The farewell had a rule for just this, but it went by the silent members that the stopping peer lists. A visitor never knew them.

**Fix.** A member that misses nobody waits while a whole voter with a longer list needs its vote, and can use it to drop the rest. That takes no baseline below its own, so the floor of a shutdown holds.

**Cost.** On processes such a stop took 10 s, and the three then saved a post. Before, it took 0.2 s and left them cut off.

**Left.** After a crash the three are half of six. A tie-break would need a new rule of standing. Not seating the visitor does not help, since its silence counts against them while it is listed, and they cannot drop the dead without its vote.
The window is the Term for which a new member's vote ousts nobody.

**Tests.** `TestAVisitorThatStopsLeavesThreeOfFiveWhole`, with ten lengths of visit. `TestKnownBugAVisitorThatCrashesCutsOffThreeOfFive` shows the rest.

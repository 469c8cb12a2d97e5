# Two members that woke cut off a network that was working

**Fixed.** **Found by** a tester, in a recorded run among 16 members.

**How it showed.** Of seven members, two nap and are dropped. Two others crash, and the last three go on, whole. When the sleepers wake, all five are whole for about 10 s, and then cut off for good.
That was so in 9 networks of 16 for the tester, and in 3 of 6 for us. Among five members it took the same faults. Among three it takes one nap and one crash.

**Cause.** A returner's vote is in doubt until it has enrolled, so with under 75% answering, the other votes must be half of the baseline. Three different steps could take that half away from a whole member.
Nothing brought it back, since only a whole member can drop the dead, or lend the level on which a returner enrols.

| Step | Where | Fix |
|---|---|---|
| The three seated both returners, which made them three of seven. | 7, 8 and 11 members | A member seats a returner only if its census would still be whole. With one seated it can drop the dead, which makes room for the next. |
| The survivor had been too few to strike the sleepers, and was whole again on their votes. They gave up their baselines to borrow that level. | 3 and 5 members | A member keeps its baseline while its lenders only miss it, are too few to strike it, and over a quarter are silent. It is split until it is back in their tables. |
| The survivor took one sleeper back and struck the other, since its table still had the two dead. | 5 members | A member strikes one that still votes only if its census would be whole without that vote. |

We found the second and third by playing naps, then crashes, then the wake on the real state, for 3 to 16 members. All three only put a change off, which is always safe.
The first holds for any vote that is in doubt, and so for copies and for newcomers that may go back on a vote.

**What failed.** Keeping the baseline however many answer. Fifteen of twenty that had resigned then stayed split, struck nobody, and left the rest cut off when they stopped.

**Cost.** A second returner waits about 20 s more for its seat, and borrows meanwhile. A census whose level rests on an evicted member waits for its slower voters.

**What is left.** Among five, one of two sleepers may have been struck before the other was evicted. The baseline is then as good as four, and two crashes are half of it.
A crash in the seconds between a sleeper's borrowing and its enrolling can still cut off three or five members. Both end when the crashed return or are retired.

**Tests.** `TestReturnersDoNotCutOffANetworkThatHasLostMembersMeanwhile` and `TestSleepersKeepTheirBaselineWhileALenderRestsOnIt`. `model/standing.pml` has the three rules.
`TestKnownBugCrashesJustAfterSleepersReturnCutOffThreeOfFive` is expected to fail. We moved the crashes second by second over the 40 s after the return, for eight sequences among three and five members on two seeds.
Only crashes in the first 4 s cut off a network that bore them at other times.

## A third of nine

**Open.** **Found by** a tester, on processes. Three of nine members nap for 14 to 30 s, and three others are killed 0.3 or 1.6 s after they wake. In 10 of 19 runs the six stayed cut off. So it is not bound to three or five members.

We played naps of 14 to 45 s in virtual time, and read the baselines. With the crash after 0.3 s, every nap from 17 s on failed. With the crash after 1.6 s or more, none did. There are two cases.

| Nap | The baseline of the three that stayed awake | Why they are cut off |
|---|---|---|
| 17 s | All nine | The sleepers have given up their baselines to borrow, so their votes are in doubt. Six of nine is under 75%, and the sure three are under half. |
| 25 s or more | Six, since the sleepers were dropped | They have lost half of it. That is the same as a crash just before the waking. |

**What we built.** Returners' votes counted in full. That mended the nap of 17 s, and none of 20 s or more. The tests of standing passed, but the doubt is there against returners that are counted on two sides, which [the model](../../../docs/verify/model.md) finds among crowds.
Three seconds of the window did not seem worth that, so it was not kept. The other case needs a tie-break for an even cut, and the half that lacked it would still stop.

**Expected to fail.** `TestKnownBugAThirdThatCrashesAsSleepersWakeCutsOffTheRest`, which also shows that one return ends the cut.

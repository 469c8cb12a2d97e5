# A fix for stuck writes let a retirement hide a saved post

**Found by** rerunning the script of [an earlier bug](retire-loses-surviving-post.md) on processes. No release had it.

**How it showed.** Stand-ins saved a post while a range's voters napped, and five of its holders died and were retired. Whole answers then lacked the post, though two of its replicas were back.

**Cause.** The commit with [the horizon](one-death-then-four.md), 26fb03ac. We took three commits out in turn:

| Without | Runs with the wrong answer |
|---|--:|
| Nothing | 4 of 7 |
| The rule for refuting evictions | 6 of 7 |
| The rules for clean stops | 6 of 7 |
| The horizon | 0 of 7 |

We traced it later, with every change of a history logged on 27 processes. In one run of three the woken voters ended their break wrongly, as follows. (The script's last answers were flagged all the same, on busy cores. 25 seeds in virtual time showed nothing.)

1. Some members far from the range had held it while the network grew, under two minutes before. They still had a history back to the founding, with every set since open, the stand-ins' among them. That is why a longer wait before the nap hid the bug.
2. They were never evicted, so their only break was the split after the deaths.
3. The woken voters first renewed among themselves, with a break from their nap.
4. Ten seconds later they had those members' milder break in place of their own, with no debt. By the code, the horizon of their own lease had passed the time at which those members left the stand-ins' set, so that set needed neither closing nor copying.
5. After a mere split the retired do not count as unheard, so the roll call ended.

The horizon says that a lease accounts for all that a voter did before it. A lease after a break accounts only for the sets that its peer knows. The fellow's better claim rested on its open sets, and was taken without them.

**The same flaw was in the rule that stayed.** A lease has always excused the copying of sets that a fellow left before it. The set still had to be closed, which kept this story safe, as seven of its nine voters were gone. With six of them left, a state ended its break with no debt. We showed that on the state alone.
Now a fellow whose open sets may be excused gives a broken peer no better claim than its own. Each model had taken the other's part as given: `voters.pml` has no breaks, and `merge.pml` had no open sets. It now has `NO_BROKEN_EXCUSE`.
The horizon could come back on those terms. That is not tried.

**Why nothing else saw it.** The model passed, and so did 805 schedules. The earlier bug's own test passed on 40 seeds: it waits longer before the nap and before the post. With the script's times it fails on two seeds of ten.

**Fix.** The commit is undone.

**Cost.** Spaced deaths can again stop a range in a large network.

**Tests.** `TestAPostOutlivesTheRetirementOfStandInsThatHadJustBegun`, `TestABrokenLeaseExcusesNoSetOfTheFellowWhoEndsTheBreak`.

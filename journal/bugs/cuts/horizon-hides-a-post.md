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

Which of its rules is at fault is not traced. In one run's logs the woken voters ended their roll call with two members unheard, so they did not count the retired.
Our guess is that they took over the past of stand-ins who had only been split.

**Why nothing else saw it.** The model passed, and so did 805 schedules. The earlier bug's own test passed on 40 seeds: it waits longer before the nap and before the post. With the script's times it fails on two seeds of ten.

**Fix.** The commit is undone.

**Cost.** Spaced deaths can again stop a range in a large network.

**Test.** `TestAPostOutlivesTheRetirementOfStandInsThatHadJustBegun`.

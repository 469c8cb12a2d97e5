Replaced by [dated gaps](../decisions/dated-gaps.md), whose mark lasts.

# A post whose holders have all died is flagged only for a day

Not fixed.

**Found by** reading the rules. The promises leave the case out.

**Cause.** `State.Age` ends a doubt after a day of running, and the lost replicas then count as crashed.

**Why no rule is exact.** Replicas can save a post after their last poll, and die. `TestSurvivorsCannotTellWhetherTheDeadHadSavedAPost` plays that with and without the post, and every survivor's state is the same. So a flag that stays for a lost post also stays wherever three replicas have died and nothing is lost.

**What failed.** We took the end of a doubt out of `Age`, and played the same story. The flag stayed, and so did the re-forming, under which a large network's range saves nothing. Every post with a word of that range would be pending for good.
By reading, a doubt that lasts also holds up every change of a profile in the range, keeps a gate rationed, and lets the liars that now cost a day cost all days. Promise 1 has writes resume after the loss of three.

**Not tried.** A second mark that is never cleared, flags answers about the time before the loss, and holds up no write. Each such loss would leave its range's older pages `partial` for good, and so would one invented set.

**Test.** `TestKnownBugALostPostIsFlaggedOnlyForADay`.

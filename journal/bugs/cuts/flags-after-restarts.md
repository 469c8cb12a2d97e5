# Flags lasted a day after three kinds of restart

**Found by** an earlier model-run check.

| How it showed | Cause | Fix |
|---|---|---|
| Fifteen peers started 4 s apart, and three never did. | The first 40% took that for a split, and no roll call can excuse three. | A peer that was whole when it stopped takes no split until no further voter has come for 40 s. |
| Half lost power, and one returned from a backup. | One old disk made a roll call distrust every restarted peer. | If that disk [knows that it is a copy](../disks/restored-together.md), so would others that were restored like it. The call distrusts the copies and one more. |
| Two died in a cut, while others restarted. | Two unheard and one distrusted restart make three. | None. |

The second rule ends flags sooner, so `model/restore.pml` checks it, and fails without each of its parts. It gives up one case: a copy that is noticed, beside two volume snapshots that are not.

**Why the third stays.** Trusting the restarted peer ends those flags, and a prototype did. But two dead replicas and one snapshot then lose a saved post with no flag, and the answer must be right.

**Cost.** If over 28% never return from a restart of all, writes resume 40 s later. Starts that are over 40 s apart still pass through a split.

**Tests.** `TestARestartOneByOnePassesThroughNoSplit`, `TestHalfThatRestartGoOnOnceNoMoreCome`, `TestWhichRollCallsEndABreak`. `TestKnownBugTwoDeathsAndARestartFlagADay` shows the third.

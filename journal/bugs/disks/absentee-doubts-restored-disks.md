# A peer that was off during three restores flags answers after an outage

**Still open. Found by** an independent, model-run test of random upkeep and faults.

**How it shows.** One of five peers is off while three others are restored in turn, and catch up. It first returns after a split or an outage in which those three have restarted.
Every peer is then back, yet answers stay flagged for a day. No answer is wrong. Without the absence nothing is flagged.

**Cause.** The absentee remembers stamps that the restored disks lack. The other fellows saw those disks go back and catch up, but it first hears of that in their present runs.
A roll call takes that for three snapshots that were restored since the break. It became more frequent when [such snapshots were first counted](blank-snapshot-hides-post.md).

**A failed attempt** (bc8ec65, reverted) left a fall out if the run after the remembered one had begun before the break. That ended the flags after a cut, but not after an outage, where restarted peers are distrusted on the same memory.
It is also unsafe, and two cases of `TestWhichRollCallsEndABreak` failed. The remembered run may have gone on beside that later one and saved posts in the split, before the other disk took its place.

**What a fix needs.** Only the time at which the absentee heard the stamp tells the two apart. Neither stores nor polls have it, and the model of old disks has no dates.

**Test.** `TestKnownBugAPeerThatMissedThreeRestoresFlagsAnswersAfterAnOutage` is expected to fail.

# Replacing an earlier release's machines by the manual flagged every answer

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Five peers of the second release were each stopped as soon as a successor said `ready, storing`. 75 s after the last, 20 of 20 answers were flagged, and in one run a post stayed pending.
With the first five on this release, none was flagged.

**Cause.** The manual had dropped its wait, because a peer now [runs on](mass-stop-flags-a-day.md) until it can be spared. One of an earlier release stops at once, like one that is killed.

**Fix.** Only the instruction could change, since the fault is in the older program. The manual and the changelog now say to upgrade a machine before replacing it, or to wait as for a kill.

**Test.** `TestMachinesAreReplacedOneByOneAsFastAsStatusAllows` has the wait. `TestKnownBugReplacingMachinesQuicklyFlagsEveryAnswer` shows what happens without it.

# Replacing machines one by one flagged every answer for a day

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** An operator started a new peer, waited until all said `ready, storing` with no problem, stopped an old one, and repeated that. At the third stop the network was split.

**Cause.** A stopped peer stays in the baseline for over 30 s, and status did not look at the baseline. So it gave the signal to go on while one more stop would leave under 72%.

**Fix.** A peer that is told to stop [runs on until the others can spare it](mass-stop-flags-a-day.md), so the operator may go as fast as the peers let it.
Status also reports `settling` while members that have left put the peer one loss from a split. That was the first fix, and did not help an operator who went by the role alone.

`settling` at first judged only the listed members. Among eight peers the newest did not count yet, so status was clear while a stop left 7 of 10. It now judges those who count too.
An independent, model-run test of the fixes found that.

**Failed at first** among four peers. Two silent of six can be borne but not dropped, so by the third stop it was too late to wait. A peer now waits at the second, if a member has come since the first.

**Left.** Peers that are killed, or that run the last release, still need the wait for `settling`, which shows only once the last one is evicted.

**Tests.** `TestReplacingMachinesQuicklyFlagsNoAnswer`, `TestMachinesAreReplacedOneByOneAsFastAsStatusAllows`, `TestStatusAllowsForANewcomerThatIsNotSeated`.

**Expected to fail,** for what is left: `TestKnownBugReplacingMachinesQuicklyFlagsEveryAnswer`.

# Replacing machines one by one flagged every answer for a day

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** An operator started a new peer, waited until all said `ready, storing` with no problem, stopped an old one, and repeated that. At the third stop the network was split.

**Cause.** A stopped peer stays in the baseline for over 30 s, and status did not look at the baseline. So it gave the signal to go on while one more stop would leave under 72%.

**Fix.** Status reports `settling` while members that have left put the peer one loss from a split, and the manual says to wait for no problem.

**Left.** An operator who goes by the role alone, or stops the next peer before the last is evicted, still causes the split. To the rest, a stop is the same as a cut.
A signed leave that gives up the seat at once would end that. It would make peers whole more easily, and has no model yet.

**Test.** `TestMachinesAreReplacedOneByOneAsFastAsStatusAllows`.

**Expected to fail,** for what is left: `TestKnownBugReplacingMachinesQuicklyFlagsEveryAnswer`.

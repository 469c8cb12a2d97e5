# A peer that was restarted on a full disk never stopped

**Found by** an independent, model-run test of [the wait with last copies](replacing-machines-loses-large-range.md), which caused it.

**How it showed.** It logged that it had one of the last copies, and still ran 300 s after SIGTERM, though five healthy peers had everything.

**Cause.** A peer that cannot save its table polls nobody. It had no report of a copy, and took that for there being none.

**Fix.** A stopping peer asks each replica that has not reported a whole copy to compare the range with its own. It divides its ranges by the present sets, since its table may be old.

**Cost.** A request for each such replica and range in every round of a farewell, which waits 1.5 s for one that is silent.

**Test.** `TestAPeerThatIsRestartedOnAFullDiskStops`. On processes, it now stopped five times of five.

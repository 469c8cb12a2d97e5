# The checker excused silent gaps by their share

**Found by** a model-run reading of the journal, the docs and the code.

**How it showed.** Every storm of 100,000 peers or more had whole answers that lacked a saved post, and printed "promises kept". The docs said the same.

**Cause.** A run with hostile peers was allowed silent gaps in 0.01% of its answers, whatever had caused them.

**Fix.** The allowance is gone, so one gap fails a run. That includes a gap that three liars made, since promise 1 is broken all the same. Each wrong answer that is printed
says whether three of its responders were hostile, or else three of the peers that answered its calls. The tables of the large runs now say that they had gaps.

**What is left.** The cause is a count, and no proof. Of a search whose calls were not kept, the checker cannot say which contacts and relays it heard.
The gaps of the large runs cannot be traced any more: five of the nine on 400,000 peers had three hostile replicas, and four were not kept.

**Test.** `TestNoGapIsExcusedAndEachHasItsCauseNamed`. It replaces the test that demanded the excuse.

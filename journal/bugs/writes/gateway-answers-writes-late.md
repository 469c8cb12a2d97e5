# A gateway answered one address's writes after 2, 4, ... 20 s

**Found by** an independent, model-run test of the fixes.

**How it showed.** Ten posts came at once from one address in an outage.

**Cause.** The caller's turn was held through the whole wait for `saved`.

**Fix.** The turn is held only for the count, which now includes the writes that are yet to be answered.

**Cost.** Writes beyond the share that come at once get a 429 even on a good link, where they had queued.

**Test.** `TestACallersWritesAreAnsweredSideBySideAndKeepToItsShare`.

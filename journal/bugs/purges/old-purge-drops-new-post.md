Replaced by [ordering purges and posts by numbers](../../replaced/purges-by-numbers.md).

# A finished purge dropped a post that was made after it

**Found by** an independent, model-run test of the fixes to writes.

**How it showed.** After a purge, a device took a post offline with a slow clock, and restarted with the right time. The post never appeared, and its receipt said `deleted`.

**Cause.** The slow reading was taken for the time at which the post was accepted, so the purge's cutoff covered it.

**Fix.** The peer keeps the last confirmed time with each finished write, each stage of a purge and each stop. A reading before that is known to be wrong, and the post then counts as accepted as late as it can have been.

**Cost.** One more small value in those commits, and a commit at each stop. Such a post also gets past a purge that really came after it: we would rather keep a post than lose one.

**Test.** `TestAnEndedPurgeDropsNoPostThatASlowClockDatesBeforeIt`, with the purge here and on another device.

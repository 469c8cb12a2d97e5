Replaced by [ordering purges and posts by numbers](../../replaced/purges-by-numbers.md).

# A purge stalled in a half-upgraded network

**Found by** an independent, model-run test of the fixes to writes.

**How it showed.** With two old and two new replicas answering, `leave` never ended, and `leave --key` deleted nothing.

**Cause.** New replicas sign a cutoff for free, and old ones want a slot. Neither kind was a quorum, so the cutoff never claimed one.

**Fix.** When the rest are slow and the two kinds together are a quorum, the cutoff takes a slot, which both accept. It waits for the rest first, so that one quick liar cannot cost it a slot.

**Test.** `TestAPurgeEndsWhileHalfOfTheReplicasAreUpgraded`.

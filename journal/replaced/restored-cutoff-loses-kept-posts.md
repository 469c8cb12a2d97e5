Replaced by [purges that holders apply](../decisions/purges-by-epochs.md).

# A restored cutoff lost the posts that a cancelled purge had left

Replaced by [restoring cutoffs last](purge-on-lone-side-holds-nothing.md).

**Found by** an independent, model-run test of recent fixes.

**How it showed.** In virtual time, an author on a side that had retired the rest cancelled a purge with 30 posts left. After the sides met, a whole answer had none of them.

**Cause.** [Restoring brought cutoffs](../bugs/purges/restore-leaves-deletes.md), which could arrive before those posts. The author's shard then refused each for good.

**Fix.** Cutoffs are no longer restored. A restorer could pass the cutoffs that it holds, but it may hold the post without them.

**What is left.** The lesser, older bug is back: a post that is pending on another device can come out after such a side's purge. `TestKnownBugAPendingPostOutlivesAPurgeOnASideThatWentOnAlone` shows it.

**Test.** `TestPostsThatACancelledPurgeLeftAreRestored`.

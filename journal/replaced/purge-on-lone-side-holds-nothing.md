Replaced by [purges that holders apply](../decisions/purges-by-epochs.md).

# A purge on a side that went on alone held no pending post

**Found by** [the fix](restored-cutoff-loses-kept-posts.md) that stopped restoring cutoffs, which knew that it brought this back.

**How it showed.** Three of 20 members retired the rest, and an author purged there. After the sides had met, an offline phone returned, and its post from before the purge came out.

**Cause.** The cutoff stayed on that side's disks.

**Fix.** A member restores cutoffs once all its other records are restored. A holder of an author's cutoffs also holds that author's posts, so those that the purge left are then in the author's shard, which never refuses what it has.

**What failed.** The first attempt restored cutoffs among the posts, and lost 30 that a cancelled purge had left.

**Left.** A post that comes before its cutoff is restored still gets past. In `TestKnownBugAPendingPostComesOutBeforeItsCutoffIsRestored` it did so if its device returned up to 40 s after the cut had ended, and not after 70 s. Where the author's shard has split, other members hold some of the posts, so the cutoffs are not restored.
A member whose copy had the cutoff and lacked a post that the purge left could shut that post out, if it finishes before all who have the post.

**Tests.** `TestAPurgeOnASideThatWentOnAloneHoldsAPendingPost` was expected to fail. `TestPostsThatACancelledPurgeLeftAreRestored` still passes.

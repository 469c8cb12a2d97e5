Replaced by [purges that holders apply](../decisions/purges-by-epochs.md).

# A post that only a word had outlived every purge

**Found by** an independent, model-run test.

**How it showed.** Eight authors posted on a side that had retired the rest, and purged on the other. After the sides met and they had purged again, a word still showed three of the posts. If the first purges were cancelled, four stayed lacking under their other terms.

**Cause.** Repair brought the post to a word whose replicas were partly of that side. The author's shard refused it for the cutoff, and a purge lists only that shard.

**Fix.** A post that any of its terms has is restored past every cutoff.

**Cost.** It then shows under all of its terms until the next purge.

**Left.** A post that no term has is still shut out by a purge of the other side, even a cancelled one.

**Test.** `TestAPostThatAWordShowsIsRestoredPastACutoff` fails without the fix.

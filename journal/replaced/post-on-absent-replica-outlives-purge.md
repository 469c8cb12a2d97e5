Replaced by [purges that holders apply](../decisions/purges-by-epochs.md).

# A post that a purge could not list shows after it

Not fixed.

**Found by** our own tests of [purges](purges-by-numbers.md).

**How it shows.** A pending post has reached one replica of its author's shard, which is down throughout a purge. It then shows under `from:` until its device returns. A post from a side that had retired the rest outlives the other side's purge likewise.

**Cause.** Only a writer tells whether its post comes before a cutoff. A stored post has just its date, and one that is imported or confirmed after the purge has an old date too.

**What failed.** We made repair refuse a post that is dated before a cutoff. The post still showed, since one holder's page is enough, and now it outlasted its device's return too. And a post that was imported after the purge was lost once two of its three holders had crashed and the third had left.

**Not built.** A later sweep by the purging device would delete such imports as well. Signing the number of the last cutoff into each post would tell them apart, but changes the format of posts, and a confirmed post's id.

**Tests.** `TestKnownBugAPostOnOneAbsentReplicaShowsUntilItsDeviceReturns` and `TestKnownBugAPostThatAWordHasOutlivesTheOtherSidesPurge`. `TestTheLastCopyOfAPostThatIsDatedBeforeAPurgeIsRepaired` has the same entries, and must keep the post.

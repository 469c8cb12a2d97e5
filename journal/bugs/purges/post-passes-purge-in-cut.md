Replaced by [ordering purges and posts by numbers](../../replaced/purges-by-numbers.md).

# A pending post got past a purge while a cut hid the cutoff

**Found by** a model-run reading of [the cutoff's design](leave-misses-pending.md).

**How it showed.** A phone returned while every holder of its author's shard was beyond a cut. Its post from before a saved purge was published, and stayed.

**Cause.** The set that re-forms knows of no cutoff, and writes must resume there.

**Fix.** A post of a shared identity that was told that the shard is in doubt is noted when it is saved. Its peer reads the recalls until they are whole, and deletes the post if a purge covers it.
A cutoff does not show whether its purge was cancelled, and a saved post must not go for one that was. So a purge saves a second cutoff as it ends, made a microsecond earlier, and only the pair counts.

Only an app can delete its own post, so that one waits instead, until the shard is whole. It need not if it was accepted in the last 5 s, since no purge is saved that fast, or if it is on that shard already.

**Why other posts do not wait.** The peer cannot tell this cut from the loss of the same replicas with no purge: it hears the same in both. After a loss, the post must be saved, and the doubt lasts a day.
So for any post, one of two promises has to give. A post that this peer can delete goes on, since that is put right after the cut. Waiting would hold back, for a day, every post that an exported identity had pending.

**Cost.** One more write at the end of a purge, which takes a slot among replicas of the last release. A peer with such a post reads the recalls every 30 s while they are in doubt.
An app's post that was not saved on its author's shard within 5 s, say offline or waiting for the rate, stays pending for as long as that shard's answers are flagged, which can be a day.

**What is left.** A local identity's post shows until the cut has healed. It stays if its device does not return, or if the purge has not ended when the recalls are whole and then misses it.

**Tests.** `TestAPostThatGetsPastAPurgeInACutIsDeletedAfterIt`, `TestAPostThatGetsPastACancelledPurgeStays`, `TestAnAppsPostDoesNotGetPastAPurgeInACut` and `TestAnAppPostsWhileItsShardIsInDoubt`.

The first also shows, as an expected failure, that the post is saved during the cut. `TestKnownBugAnAppsPendingPostWaitsWhileItsShardIsInDoubt` shows the wait.

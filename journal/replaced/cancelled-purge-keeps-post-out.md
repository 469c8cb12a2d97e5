Replaced by [purges that holders apply](../decisions/purges-by-epochs.md).

# A cancelled purge kept a saved post from being restored

**Found by** an independent, model-run test of [restoring](purge-misses-unrestored-post.md), and by [a review](cutoff-overtakes-spared-post.md).

**How it showed.** A post was saved on a side that had retired the rest. Its author began a purge, on either side, and cancelled it. After the sides met, the author's shard refused the post for that cutoff, for good.

**Cause.** Nothing showed a restorer that a cutoff's purge was cancelled. We had tried to tell by the side on which it was made, which a word's holder cannot know.

**Fix.** A cancel saves a note that is named after the cutoff. A restorer that a cutoff refuses looks for that note, and passes the cutoff if it is there.
Notes are restored before cutoffs, and a device no longer puts back the cutoff of a purge that it has cancelled.

**Cost.** One more record for each cancel, and one search for each refused post.

**Left.** The post stays out if the cancel reaches the network after the restorer's try, or was made by an earlier release.

**Tests.** `TestACancelledPurgeOfTheOtherSideKeepsNoPostOut` fails without the fix. `TestAWordsHolderRestoresAPostThatACancelledPurgeLeft` plants the note, and `TestKnownBugACutoffShutsOutASparedPostThatOnlyAWordsHolderRestores` has none.

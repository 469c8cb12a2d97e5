# Three hostile replicas hide posts, show deleted ones and stop writes

Still open. **Found by** the project's own documents.

**How it shows.** With the honest holders late, a whole answer has 1 of 4 posts, or a deleted one. Three that sign excuses and deny their fellows polls, or four that sign excuses, keep a post pending for as long as the test runs.

**Cause.** Three of five are a quorum. A reader that hears only them sees just what it would see if they were honest and the other two had crashed, and that case must be answered. A jury cannot tell an excuse from an honest lack of a lease without two honest fellows that have one.

**Fix.** None is known for the first, short of flagging every answer that lacks a fourth page, which two crashes would then cause. None was tried for the second.

**Expected to fail.** `TestKnownBugThreeReplicasHidePosts`, `TestKnownBugThreeReplicasShowADeletedPost` and `TestKnownBugReplicasThatSignExcusesKeepAWordPending`.

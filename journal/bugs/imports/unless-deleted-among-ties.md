# `unless_deleted` overlooked a delete among more than 100 posts of one time

Found by an independent, model-run test of the write path.

**Cause.** The scan was whole once it had a page of live posts, and never read the tombstones below them.

**Fix.** It reads on to the end of the second, and also looks at the deletes that are pending on this peer.

**Test.** `TestADeleteIsSeenAmongManyPostsOfOneTime`.

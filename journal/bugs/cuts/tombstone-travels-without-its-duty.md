# A tombstone travelled without its duty, so a repeated delete was saved early

**Found by** a model-run reading of [an earlier fix](../writes/repeated-delete-saved-early.md), which left the case in which every holder of a duty has gone.

**How it showed.** A word takes no tombstones, so a delete of its post must stay pending. In virtual time:

- Two replicas missed a post, and were then sent its tombstone. They and both standbys handed that on with no duty, so the duty would have ended with the other three.
- A child of the author's shard had the duty, and split. A repeated delete was `saved`, and a whole answer had the post.

**Cause.** A tombstone in its author's shard with no duty beside it means that the delete is done. Of the ways into a shard, only repair brought the duty along.

**Fix.**

| Way in | Now |
|---|---|
| A write, at a replica that lacks the post | It first fetches that key from its fellows, and gets the post or the duty. |
| A move to a child | The displaced version goes ahead of the record, so the two meet again there. |
| A visitor's copy | It is kept by the same function as repair's. |

**Not chosen.** Sending the post with every tombstone would cost five copies of it for each delete. Keeping a deleted post's terms for good would keep what it said.

**What failed.** The first test of a move had the duty at the home, and passed without a fix: a home's newcomers inherit it, and every delete asks the home.

**Cost.** Four small requests at a replica that lacks the post, and up to 400 ms if no fellow has it and one is silent. A child's holders repeat a duty that is under way when it splits.

**Left.** A duty is lost, as a post would be, if the three that have it fail before anyone has copied it. Records that are taken back from a disputed child come without their duties, which stay with that child's holders.

**Tests.** `TestAReplicaThatMissedAPostTakesOnTheDutyOfItsDelete` and `TestTheDutyOfADeleteMovesWithItsTombstone` fail without the fix. The visitor's way has no test of its own.

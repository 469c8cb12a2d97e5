# The delete of a post that an earlier release had cancelled stayed pending

**Found by** our own tests of upgrades.

**Cause.** A delete is saved only once it has reached its post's terms. Those releases kept nothing of a cancelled post, so the delete waited for a post that would never come.

**Fix.** Once its recall is saved, it [asks the ring](finished-mark-by-hearsay.md), in case a copy of the folder has published the post. It then ends like any other, and so do other devices' deletes of that post.

**Cost.** A pass of the ring for each such delete.

**Test.** `TestTheDeleteOfAPostThatAnEarlierReleaseCancelledEnds`.

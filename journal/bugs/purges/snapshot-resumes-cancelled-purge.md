# A snapshot resumed a cancelled purge

**Found by** reading [the fix for a cancelled leaving](snapshot-resumes-cancelled-leave.md), and then shown in virtual time.

**How it showed.** A volume was snapshotted with a purge pending. The member cancelled it and went online. When the snapshot was put back, the purge deleted their saved posts.

**Cause.** Only the disk knew of the cancel, and a snapshot passes for a restart.

**Fix.** A cancel is saved in the author's shard, as a signed cutoff that holds back no post and names the order by a hash. The order keeps that duty across restarts.
A purge that a start finds running first reads the author's cutoffs. If its cancel is there it is held, as in any copy. The note has the form of a redated post's, so replicas needed no change.

**Rejected.** Holding every purge that a start finds: a member who leaves offline and closes the laptop expects the posts to go.
Dropping the purge when its cancel is found: the member may have confirmed it on a backup since.

**Cost.** One small record for each cancel, and one read after a start. A purge that has met a restart deletes nothing while its author's range is flagged.

**What is left.** A cancel that never left the device (`TestKnownBugASnapshotResumesAPurgeWhoseCancelNobodyHeard`).
`TestAPurgeThatWasNeverCancelledGoesOnFromTheSameDisk` has the same disk and network, and must delete. Cancels by earlier releases have no note either.

**Test.** `TestASnapshotHoldsAPurgeThatWasCancelled`, which was an expected failure.

A snapshot was also said to publish a post that was refused. It no longer can, since a write is refused only if it has never been in the outbox.
`TestNoSnapshotHoldsAPostThatIsRefused` starts one from every 5 ms of such a request.

# With syncs of 0.6 s, every post was answered after more than 2 s

**Found by** an independent, model-run test of the operator's tools and the disk.

**How it showed.** Single posts through a storing peer got their 202 after up to 2.9 s. An offline delete was late by one commit on any disk.

**Cause.** A post left its disk one second, and a delete none. But a commit takes two syncs, and may wait for another commit.

**Fix.** A write goes to the outbox early enough for two commits as long as the last one. A post still leaves at least a second.

**Failed attempt.** `.last` was synced beside the next commit. With syncs of 0.6 s, an update that met another took 1.8 s for 2.4, but only on a disk that does two syncs at once. With syncs of 1.2 s it still took 3.6 s. And a disk that froze in that sync was no longer called stalled.

**Tried: a reply at the deadline.** A post that had no reply after 2 s got the error of a disk that freezes, which says that it may yet be made. We sent six posts through a storing peer, in virtual time.
With syncs of 1.2 s the first got that error, and the rest were `pending`. With syncs of 2.5 s all six got it. All twelve were saved and found.
So no caller ever got an id on that disk, and one that repeats without a request id would post twice. A guarded post on a far link got the error too. The promise is a receipt by 2 s, which this does not keep either, so it was dropped.
No order of commits helps the first post: its claim's commit holds the disk for 1.2 s, and its own takes as long.

**Rejected.** Putting the post in the commit of its claim. A copy of the folder could then hold a post that was refused afterwards.

**Cost.** On a slow disk a write has less time to learn that it must be refused, so more are `pending` instead.

**What is left.** `pending` is true only once the write is synced. Where a commit takes over a second, one that meets another commit can still be late. So can the first after a disk has slowed: on real processes it took 2.4 s, and the next five 2.0 to 2.1 s.

**Test.** `TestWritesLeaveASlowDiskTheTimeThatItNeeds` and `TestKnownBugTheFirstPostOnADiskThatHasSlowedIsAnsweredLate`.

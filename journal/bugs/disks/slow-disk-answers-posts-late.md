# With syncs of 0.6 s, every post was answered after more than 2 s

**Found by** an independent, model-run test of the operator's tools and the disk.

**How it showed.** Single posts through a storing peer got their 202 after up to 2.9 s. An offline delete was late by one commit on any disk.

**Cause.** A post left its disk one second, and a delete none. But a commit takes two syncs, and may wait for another commit.

**Fix.** A write goes to the outbox early enough for two commits as long as the last one. A post still leaves at least a second.

**Failed attempt.** `.last` was synced beside the next commit. With syncs of 0.6 s, an update that met another took 1.8 s for 2.4, but only on a disk that does two syncs at once. With syncs of 1.2 s it still took 3.6 s. And a disk that froze in that sync was no longer called stalled.

**Rejected.** Putting the post in the commit of its claim. A copy of the folder could then hold a post that was refused afterwards.

**Cost.** On a slow disk a write has less time to learn that it must be refused, so more are `pending` instead.

**What is left.** `pending` is true only once the write is synced. Where a commit takes over a second, one that meets another commit can still be late. So can the first after a disk has slowed: on real processes it took 2.4 s, and the next five 2.0 to 2.1 s.

**Test.** `TestWritesLeaveASlowDiskTheTimeThatItNeeds` and `TestKnownBugTheFirstPostOnADiskThatHasSlowedIsAnsweredLate`.

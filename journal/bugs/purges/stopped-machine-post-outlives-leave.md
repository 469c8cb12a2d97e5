Replaced by [ordering purges and posts by numbers](../../replaced/purges-by-numbers.md).

# An offline post outlives `leave` if its virtual machine was stopped meanwhile

Still open. **Found by** an independent, model-run test of the fixes to writes. It came with [dating by uptime](../clocks/clock-behind-redates-offline-writes.md).

**How it shows.** A peer starts offline and takes a post. Its virtual machine is stopped, another device leaves, and the machine resumes. The peer restarts, goes online and publishes the post.

**Cause.** The uptime misses the stop, so the post may have been accepted after the purge, and such a post is kept.

**Why it stays.** A clock that was slow and has been put right gives the same readings: the wall clock has gone further than the uptime. There the post really is later than the purge.
Going by the wall clock, as before, drops that post for good. This one can still be deleted from the device that made it.

**Expected to fail.** `TestKnownBugAStoppedVirtualMachineDatesAnOfflineWriteLate`.

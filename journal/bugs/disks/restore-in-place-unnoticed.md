# A backup that was restored over its own folder passed for the original

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Five running peers were backed up with `tar`, saved ten more posts, and were stopped. After `cp -a` of each backup over its folder, whole answers had 1 of 11 posts.

**Cause.** The mark changed only at a start. A backup of the last run named the mark that was still there, and writing over a file keeps its time of birth.

**Fix.** The mark is also replaced as the store closes, and within 5 s of any change.

**Cost.** Three more syncs in every 5 s in which the store changes. A tool that copies a running peer's folder may find that the mark has vanished, which does no harm.

**What is left.** A backup of the last 5 s before a crash, restored in place, is like [a snapshot](../../decisions/snapshots-nobody-can-notice.md). Most of that was [fixed later](backup-of-the-seconds-before-a-crash.md).

**Tests.** `TestABackupOfTheLastRunIsNoticedInItsOwnFolder` and `TestARunningPeersMarkIsRenewedOnlyAfterChanges`. On processes, all five now say `copied_folder`, and flag their answers.

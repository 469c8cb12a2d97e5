# Replicas that were restored together lost posts with no flag

**Found by** the project's own documents.

**How it showed.** All five replicas were restored from backups, or three from copies a few seconds old. What they had saved since was gone, and answers were whole.

**Cause.** An old disk was noticed only by a fellow that remembered a later stamp. Here nobody does, so every surviving bit is the same as after a restart.

**Fix.** Look outside the copied data. Each start makes an empty file in the folder, and notes its name and time of birth in the store. If that file is missing or younger at the next start, the disk is a copy,
and says so in its reports until it has caught up. Restarted members do not renew a set, or end a roll call, if three are copies or silent. This only adds flags.

**Rejected.** The inode, which file systems reuse. The change time, where there is a time of birth: a `chown` at each start, as containers do, would flag a whole network.
Treating a copy like a disk that is known to be old: one moved folder in a network that was stopped would flag its ranges for a day.

**Cost.** Copying three folders of a set at once, as when a whole network moves to another disk, makes its range `partial` for a day. A move cannot be told from a restore. Two syncs at each start.

**What cannot be fixed.** A snapshot of a whole volume or machine brings the mark back as it was, and so does writing a store from the last run over itself. No peer can tell that from a restart.
Flagging it would flag every loss of power.

A backup that predates the mark [is told by its file's times](unmarked-backups-pass.md).

**Tests.** `TestOnlyACopyIsTakenForOne`, `TestCopiesOfEveryDiskAreFlaggedAndTwoMovedFoldersAreNot`. `TestKnownBugSnapshotsOfEveryDiskLosePostsUnflagged` shows what is left.

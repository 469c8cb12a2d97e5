# A backup of the seconds before a crash passed for the original

Partly fixed.

**Found by** the fix for [restores in place](restore-in-place-unnoticed.md), which left it.

**How it showed.** Five peers were backed up, saved a post, and were killed before their marks were renewed. After `cp -a` of each backup over its folder, all five answered whole with one post of two.

**Cause.** The backup named the mark that was still there, and writing over a file keeps its inode.

**Fix.** The store notes further *signs* with the mark. One counts only if it is known both times, so earlier marks hold.

- On ext4 and XFS the empty mark is given a block past its end. Writing over the mark frees that, and no copy puts it back.
- On Linux the store's own inode is noted. `rsync` passes over an unchanged mark, but moves a new file into the store's place.

| Rejected, by reasoning | Why |
|---|---|
| Compare the mark's time of change after an unclean stop | `chown -R` moves it too, and containers often run that at every start. A power cut would then flag answers for a day. |
| Renew the mark with each commit | Three more syncs for each. |
| Rename the mark with each commit, unsynced | It lags after a power cut, and every copy of a running peer's folder would find a file gone. |
| Use the block on every file system | Some may free it by themselves, which would make a copy of a folder that is none. |

**Cost.** One block and three system calls for each mark.

**Left.** A store that is overwritten while its mark is left alone, as by `rsync --inplace`, or that gets its inode's number again. Other systems show no signs. `TestKnownBugAStoreOfTheSecondsBeforeACrashPassesForTheOriginal` shows the first.

**Tests.** `TestABackupThatIsWrittenOverItsOwnMarkIsACopy` and `TestAStoreThatHasTakenAnothersPlaceIsACopy`. On processes and ext4, the case above and one that moved the store's files into place each gave five whole, wrong answers before, and give five flagged ones now.
After `chown -R` in place of the restore, all are whole and right. XFS was not run.

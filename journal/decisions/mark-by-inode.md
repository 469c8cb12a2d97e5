# A folder's mark is known by its inode, and not by its time of birth

**Problem.** [The mark](../bugs/disks/restored-together.md) rested on "no copy keeps a file's time of birth". That holds on Linux alone: users of restic, borg and robocopy report that macOS and Windows restore it.
With a hard link standing in for such a copy, five restored peers all lacked a saved post, and none flagged its answer. And on Linux that time takes `statx`, for which older Android kills the process. A seccomp filter showed that crash.

**Decision.** The store notes what the system assigns and no program can set.

| System | Identity |
|---|---|
| Linux | The inode, its generation (`FS_IOC_GETVERSION`), and the drive's serial number from sysfs. The time of change stands in where there is no generation. |
| macOS | The inode and the time of birth |
| Windows | The file's id, its time of birth and the volume's serial number |

A mark that is replaced is first given a length, which spoils any hard link to it. A mark of an earlier release is checked once by its time of birth.

| Rejected | Why |
|---|---|
| The inode alone | ext4 gives a restored file the number that was just freed. The generation exists to tell the two apart. |
| The time of change everywhere | A `chown` at each start, as containers do, would flag a whole network. |
| Catching SIGSYS, or skipping `statx` under any seccomp filter | Go's runtime treats the trap as fatal. Docker and systemd set filters too, and would fall back on the time of change. |
| The file system's id from `statfs`, for snapshots | ext4 derives it from a UUID that a snapshot keeps, so it gains nothing. XFS derives it from the device's number, which can change at a boot. |

**Snapshots.** The serial number is the one thing that a snapshot restored to a new volume does not bring along. It can only add flags. It does not notice a rollback in place, nor anything under LVM, RAID, btrfs or ZFS, whose devices show none.

**Cost.** On tmpfs and overlayfs a `chown` now makes a copy, which it did not while the time of birth was used. A file system that numbers inodes anew at each mount makes one at each boot. So does a live move to another drive, if the store does not change afterwards.

**Not run.** The code for macOS and Windows was only compiled. No phone and no real snapshot was tried: the test gives the drive another serial number in a made-up sysfs.

**Tests.** `TestOnlyACopyIsTakenForOne`, `TestAFolderIsMarkedWhereStatxIsBarred`, `TestASnapshotOnAnotherDriveIsACopy`, `TestAnEarlierReleasesMarkHoldsForItsOwnFile`.

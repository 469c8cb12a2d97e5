# Without times of birth, `chown -R` makes a folder pass for a copy

Open. Found by an independent, model-run test of the operator's tools.

**How it shows.** Five folders lie on a file system that keeps no times of birth. All peers stop, `chown -R` runs, and all start. Answers are partial for a day.

**Cause.** There [the folder's mark](restored-together.md) goes by its change time, which a change of owner moves.

**Why it stays.** The change time is the only thing that such a system keeps and no copy can bring back. `cp -a`, `tar` and `rsync -a` restore the other times, and a restore in place can reuse the inode.
Going by those would lose posts with no flag after a restore, to spare a flag after a `chown`. The log now says when a folder is taken for a copy, and the manual names the case.

**Test.** `TestKnownBugWithoutGenerationsChownMakesACopy` is expected to fail. Linux now [goes by an inode's generation](../../decisions/mark-by-inode.md), so the case is a file system that shows none.

**A hard link does the same.** A backup by `cp -al` moves the original's time of change, so on overlayfs the original passes for a copy (`TestKnownBugWithoutGenerationsAHardLinkMakesACopy`).

**The next to try** is the handle from `name_to_handle_at`. In one trial on tmpfs it outlasted a link, and differed for a new file of the same name. We did not try overlayfs, and a seccomp filter may kill for that call as Android's does for `statx`.

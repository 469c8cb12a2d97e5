# An idle peer replaced its mark file every minute

**Found by** an independent, model-run trial: an idle storing peer wrote 400 kB in 180 s, against 37 kB at 4fead28f.

**Cause.** An idle peer [stamps its store](../../decisions/old-disks.md) once a minute, and did at 4fead28f too. Since [restores in place](restore-in-place-unnoticed.md) are noticed, every commit is followed by a new mark file.
That is a file made, a file removed, two syncs of metadata and a second commit.

**Fix.** The idle stamp is a *routine* update, which `Store.Changes` leaves out, and the mark follows only changes. A backup that lacks nothing but such stamps lacks no record, and its fellows still see that its stamp has gone back.

**Result.** Among eight idle peers, one makes 22 write calls in two minutes, as at 4fead28f, and made 27. It dirtied 460 bytes a second, against 674 before and 290 at 4fead28f, in one run of each. That count leaves out the file system's own journal, which the trial's figure probably had.

**Not done.** Rarer stamps would let the disk sleep. But three snapshots from a quiet hour, a post, and a rollback before the next poll would then pass for a restart. The stamp's two syncs a minute stay.

**Test.** `TestAnIdlePeerStampsItsStoreAndChangesNothingElse`.

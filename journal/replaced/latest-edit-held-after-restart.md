Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# The latest edit of a profile was held after a cut and a restart

**Found by** the project's schedules of cuts, on seed 4104. It came with the hold for clocks that may have been put right.

**How it showed.** A peer renamed a profile while it was cut off, and lost power. With every clock right, its rename was then held for another device's, which was 40 s older.

**Cause.** A moment's floor was only the last confirmed time of an earlier run. The peer had confirmed its time in this run, and made no use of that.

**Fix.** The floor is also the last confirmed time of this run, plus the monotonic time since.

**What is left.** An edit of a run that never heard the network is still held so.

**Test.** `TestAMomentOfACutIsNoEarlierThanTheTimeThatWasConfirmedBeforeIt`.

# A folder whose copy had run kept answers flagged after a restart of all

**Found by** an independent, model-run test that checked a record of requests under faults.

**How it showed.** One of eight folders was copied, and the copy ran for 20 s, beside the original or in its place. After a cut of power all eight started on their own folders.
Half of all answers were still flagged minutes later.

**Cause.** Fellows remembered the copy's stamps, which the original lacks. A disk that has gone back and does not know it passes for a snapshot of a volume, and then a roll call distrusts every restarted peer.

**Fix.** A peer says in its polls that its run began on a copy, and its fellows keep that on disk. A disk that lacks only such a run is the original. It counts as one that may have lost writes, as a copy does, and says nothing about other disks.
A disk that holds part of that run, or lacks another, still raises the alarm.

**Rejected.** Counting every old disk as one. That would give up noticing snapshots of many volumes of which only one shows.

**Cost.** An added field in polls and in their answers, and an added key in the store. Fellows of an earlier version do not note it, so the flags then last as before.

**Left.** The flags also last a day if the copy was started twice, or if one volume is restored from a snapshot while all the others restart.

**Tests.** `TestAMoveThatIsUndoneLeavesNoFlagAfterACutOfPower` in `internal/node`, and four cases of the roll call's table in `internal/lease`.

**Expected to fail,** for the snapshot: `TestKnownBugOneSnapshotAfterAnOutageFlagsAnswers`.

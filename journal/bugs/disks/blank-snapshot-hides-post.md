# A snapshot that knew nothing of a range hid a saved post

**Found by** reading what [the count of backups](two-backups-hide-posts.md) leaves out.

**How it showed.** Three on the far side of a split saved a post. One stayed away, one came back from a backup, and one from a volume's snapshot of before the split. Whole answers lacked the post.

**Cause.** A snapshot does not know that it is one. Its fellows did, by its stamps, but a roll call used that only for a peer with a history of the range that had yet to catch up.

**Fix.** Each peer dates its runs, and says in a roll call how many began since the break. Every answer comes with the stamps that its peer remembers.
One that lacks a remembered stamp, in a run since the break, counts as a copy. As with absentees, that takes the caller's word or that of two others, or of one beside two more faults. So a liar gains nothing.

**A first attempt was wrong.** It went by the run in which a fellow had seen a disk fall. But a peer that has long caught up shows only its present run, so a fellow that returns late notes a fall after any restart.
The fellow now keeps the stamp that it was not shown, and the caller compares that with the whole lineage.

**It caused a regression,** which an independent, model-run test found. Three snapshots that had been restored in turn counted in a later slow restart, whose break [dates from the saved standing](moves-then-restart-flag.md).
A snapshot does not know to have that date renewed, so a fellow that hears of an old disk now does it.

**Rejected.** Having the snapshot mark itself as a copy once a fellow objects: it can answer a roll call before it has heard from that fellow.
Counting every restart since the break: any slow restart that two peers do not survive would flag every range for a day.

**Cost.** It only adds flags: a snapshot that is restored during a break counts as a backup does. Three added fields, two added keys in the store, and the remembered stamps in every answer to a roll call. Peers of earlier versions are not counted.

**Left.** A snapshot whose later stamps nobody present has kept cannot be told from a restart. A fellow keeps them only while the two share a set, and only for the last such run.
`TestKnownBugASnapshotThatNobodyNoticesHidesAPost` shows it.

**Tests.** `TestARollCallCountsASnapshotThatKnowsNothingOfTheRange`, seven cases of `TestWhichRollCallsEndABreak`, `TestTheDatesOfRunsOutlastRestarts`, `TestSnapshotsThatWereRestoredInTurnLeaveNoFlagAfterASlowRestart` and `TestAVerySlowRestartLeavesNoFlag`.

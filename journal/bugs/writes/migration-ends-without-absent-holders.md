# The migration ended without absent holders

**Found by** a tester, by a recorded run.

**How it showed.** Twenty peers of an earlier release had lately joined. All were stopped and upgraded, but for the seven holders of one author's shard. Some 35 s later searches for that author's late terms were whole and empty, in 5 runs of 6.

**Cause.** A flagged range counted as migrated at any member that had it in its first table after the upgrade. That table also has the ranges from which newcomers had just pushed the member out, and of which it has no later post.

The rule was too weak for true holders too. A post that three replicas saved just before they stopped is on no other disk, and a member that was away before the upgrade lacks more.

**Fix.** What a peer held before the upgrade no longer counts. It has all the old posts of a range once its copy has been whole at any moment since, or the loss is accepted. It keeps those spans on its disk.

That also ends two ways in which the migration never finished. Survivors of a later loss no longer forget, at a restart, that they have the old posts.
And an old post that a fellow sends after that moment is none of them, so one liar cannot feed the others work for ever. The second follows from the same check, and has no test of its own.

**Rejected.** Counting the ranges whose stored set names the peer as a holder. It passes the tester's case, and leaves the two above.

**Cost.** If three replicas of a range miss the upgrade, or the range comes to it in doubt, all words stay flagged until they return or the loss is accepted. It used to take five.
`status` now says `migrating`, and names the place that it waits for.

**Tests.** `TestTheMigrationWaitsForThreeHoldersThatMissTheUpgrade` and `TestTheMigrationEndsAfterThreeDeathsThoughTheSurvivorsRestart`.

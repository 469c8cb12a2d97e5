# One file that joined the exports from around a restore made every post twice

Fixed unless the file has been sorted.

**Found by** a tester, and left open by [the fix for two files](exports-around-a-restore-double-posts.md).

**Cause.** A restore moves a post by a microsecond. Two equal lines of one file were taken for two posts, since an author can have such.

**Fix.** An export is newest first, so another begins where the dates rise by a millisecond or more. Of equal lines within a millisecond that lie in several exports, those of one are kept: that which has the most, and else the latest. The others are listed as repeated. Edited lines are equal by their lineage.
We had rejected this, because a reversed file rises at every line. But its equal lines are next to each other and under a millisecond apart, so they stay in one export.

**What the test then found.** A restored reply keeps its microsecond, since its new parent already gives it a new id. So its date cannot say which line is the later, and a wrong pick would name a parent that is left out. Such a tie goes to the export whose other lines have been moved.

**Cost.** Up to about 100 bytes more for each line of an export while the file is surveyed, by our count. In a shuffled file, two equal posts within a millisecond can become one. A reply that only the earlier export has still names its parent's deleted id.

**Left.** A file that is joined and then sorted is the very export of an author who has made each post twice, and so is one that joins exports of one moment's posts. No rule can tell them apart (`TestKnownBugAFileThatJoinsExportsFromAroundARestoreDoublesPostsIfItIsSorted`). Nor do lines with different texts match, as around an import that replaced a post with no id at its source.

**Tests.** `TestAFileThatJoinsExportsFromAroundARestoreMakesEachPostOnce` and `TestEqualPostsOfOneExportStayApartInAFileThatIsJoinedOrReversed`.

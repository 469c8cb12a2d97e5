# Exports from before and after a restore made every post twice under a new key

**Found by** a tester, as the only failure in 1,106 random edits, deletes, purges, exports and imports.

**Cause.** A restore moves a post by a microsecond, since a deleted id never comes back. An unedited line was known only by its very microsecond.

**Fix.** Such a line also yields to an equal post within a millisecond. Equal lines and posts with no exact match are paired in order, so that equal posts of one file stay apart.

**Cost.** Two equal posts within a millisecond become one if each is in another file alone. The second line is listed as already there.

**Left.** One file that joins both exports was [fixed later](joined-exports-double-restored-posts.md).

**Test.** `TestExportsFromAroundARestoreMakeEachPostOnce`.

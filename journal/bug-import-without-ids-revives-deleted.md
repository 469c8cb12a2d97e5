# Importing the same rows without their ids brought a deleted post back

Found by an independent, model-run test of the page and the latest fixes.

**Cause.** In a file of whole minutes [only the deletes of known versions counted](bug-import-drops-posts-of-a-day.md), and a marked version cannot be known without its id.

**Fix.** Any delete of its minute holds back a post that is alone there in its file.

**Left.** One that shares its minute can still come back in this way. Holding those back too would lose the rest of a thread for one deleted post.

**Test.** `TestAnyDeleteHoldsBackTheOnlyPostOfItsMinute`.

**Expected to fail,** for what is left: `TestKnownBugRowsWithoutTheirIDsBringADeletedPostBack`.

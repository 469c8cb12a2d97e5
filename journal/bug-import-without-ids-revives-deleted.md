# Importing the same rows without their ids brought a deleted post back

Found by an independent, model-run test of the page and the latest fixes.

**Cause.** In a file of whole minutes [only the deletes of known versions counted](bug-import-drops-posts-of-a-day.md), and a marked version cannot be known without its id.

**Fix.** Any delete of its minute holds back a post that is alone there in its file. It also holds back a row of a file without ids if another row of that minute is on the network with one, since the file was then imported with ids before.
At first that went for any row without an id. An independent, model-run test showed that a file with ids on only some rows then lost a new row: `TestANewRowIsImportedThoughItsMinuteHasADeleteAndARowWithAnID`.

**Left.** If every post of a shared minute was deleted, nothing shows that, and they come back. Holding those back too would lose the rest of a thread for one deleted post.

**Cost.** A row that an interrupted import with ids never published is left out by one without, if a post of its minute has been deleted.

**Test.** `TestAnyDeleteHoldsBackTheOnlyPostOfItsMinute` and `TestRowsWithoutTheirIDsBringNoDeletedPostBack`.

**Expected to fail,** for what is left: `TestKnownBugRowsWithoutTheirIDsBringADeletedMinuteBack`.

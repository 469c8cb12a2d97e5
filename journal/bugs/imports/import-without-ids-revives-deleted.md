Replaced by [one rule for deletes at a row's time](import-right-zone-after-wrong.md), which also mends what was left.

# Importing the same rows without their ids brought a deleted post back

Found by an independent, model-run test of the page and the latest fixes.

**Cause.** In a file of whole minutes [only the deletes of known versions counted](import-drops-posts-of-a-day.md), and a marked version cannot be known without its id.

**Fix.** Any delete of its minute holds back a post that is alone there in its file. It also holds back a row of a file without ids if another row of that minute is on the network with one, since the file was then imported with ids before.
At first that went for any row without an id. An independent, model-run test showed that a file with ids on only some rows then lost a new row: `TestANewRowIsImportedThoughItsMinuteHasADeleteAndARowWithAnID`.

If every post of a shared minute was deleted, none is left to show that. So the rows of a file without ids are also held back if none of their minute is on the network, and it has at least as many deletes as rows. The draft gives that number as `unless_deletes`.

**Rejected.** Letting any delete hold them back. That would lose the rest of a thread for one deleted post.

**Left.** A tombstone shows nothing but its post's time and a hash that needs the id. So if the file without ids also has more rows in that minute than were deleted, the deleted ones cannot be told from the new, and come back.

**Cost.** A row that an interrupted import with ids never published is left out by one without, if a post of its minute has been deleted. So are new rows of a minute in which as many other posts were deleted. Each such row takes one more read.

**Test.** `TestAnyDeleteHoldsBackTheOnlyPostOfItsMinute`, `TestRowsWithoutTheirIDsBringNoDeletedPostBack`, `TestRowsWithoutTheirIDsBringNoDeletedMinuteBack` and `TestOneDeleteHoldsBackNoOtherRowOfItsMinute`.

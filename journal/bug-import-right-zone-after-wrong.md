# An import in the right zone leaves out rows, after one in the wrong zone

Still open. **Found by** an independent, model-run test of the clients and imports.

**How it shows.** Twelve hourly posts were imported without `--zone`, deleted, and imported with it. Ten were left out as deleted, with a message, since each now had the time that another row had had.

**Cause.** A tombstone shows only its post's time. Any delete of a row's time is taken for one of an earlier version of it, so that [no deleted post comes back](bug-import-without-ids-revives-deleted.md).

**Why it stays.** To the network the two cases are the same, and the deleted text is erased. Only the peer that made the first import could tell, by signing every row at every time that it may have had and comparing ids. That needs a new kind of request, and was not built.
Of the two mistakes, publishing what a member has deleted is the worse. The rows stay in the file, and `murmur post --time` publishes them.

**Expected to fail.** `TestKnownBugTheRightZoneLeavesOutRowsAtTheTimesOfAWrongImport`.

# An import in the right zone left out rows, after one in the wrong zone

**Found by** an independent, model-run test of the clients and imports.

**How it shows.** Twelve hourly posts were imported without `--zone`, deleted, and imported with it. Ten were left out as deleted, with a message, since each now had the time that another row had had.

**Cause.** A tombstone shows only its post's time. Any delete of a row's time is taken for one of an earlier version of it, so that [no deleted post comes back](import-without-ids-revives-deleted.md).

**A wrong guess.** I first thought that only the peer which made the import could tell, and left it. But a post's id follows from its text, time and mark under the author's secret, so any of their devices can test a guess.

**Fix.** One rule: a delete at a row's time holds it back, unless it is of another row. A row that was held back is offered a second time, with the rows of its own time and those up to 14 hours away in steps of 15 minutes, each dated as if it had stood there.
The peer signs them and compares ids. It also tries the marks that it noted when it imported, for a file that has lost its ids. What stays unexplained holds the row back, is listed, and yields to `--despite-deletes`.

That replaces [four conditions](import-without-ids-revives-deleted.md) which guessed from seconds, ids and counts of rows, and under which a grown file without ids brought deleted posts back.

| Option | Why not |
|---|---|
| A keyed hash of the text in each tombstone | It changes the record's format, helps no tombstone that exists, and a device that deletes by id lacks the text. |
| Only list the rows and offer the flag | Mending a zone, an ordinary thing, would need a flag that switches the guard off. |
| Send the other rows with every draft | The whole file would be in memory, and each post would cost up to 128 signatures. |

**Cost.** Nothing for rows with no delete at their time, except one read for a row that shares its minute and has an id. Otherwise two more passes over the file.
A new row is now also held back if its minute has a delete of a post that the file lacks, or of a row beyond the 128. Of the two mistakes, publishing what a member has deleted is the worse.

**Tests.** `TestTheRightZoneImportsRowsAtTheTimesOfAWrongImport`, `TestRowsWithoutTheirIDsBringNoDeletedMinuteBackBesideANewRow` and `TestARowAtTheTimeOfAnUnknownDeleteIsListedAndNeedsTheMembersWord`.

# A file without seconds doubled posts, and brought deleted ones back

**Found by** an independent, model-run test of the clients.

**How it showed.** A spreadsheet saved a table again without its seconds. Importing that made each post twice, and a deleted one public again. So did the reverse order, and milliseconds against microseconds.

**Cause.** The importer looked for copies and deletes only within the second, and knew no unit but that.

**Fix.** It lists the minute, and two times are one moment if one is the other cut to milliseconds, seconds or minutes. It asks the peer for the same with the new field `minutes_match`. `--newest` still deletes only a post of the very second.

**What we did not do.** Widening `unless_deleted` itself needs no field, but would hold back the posts of apps that rely on its documented second.

**Cost.** A delete holds back any row of its minute whose time is in whole minutes, unless it is known to be of another row. The command lists such rows.

**Test.** `TestAFileWithOtherDigitsInItsTimesDoublesAndRevivesNothing`.

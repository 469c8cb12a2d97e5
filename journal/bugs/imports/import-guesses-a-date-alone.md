# An import guessed from the value whether a post had a time of day

Fixed. **Found by** an independent, model-run test of the clients and imports.

**How it showed.** A scheduled Mastodon post of 00:00:00 UTC got no mark. Once it was deleted, a newer archive with an edit brought it back.
The other way round, `2023-05-05` with a `timezone` column counted as 22:00, so one deleted post of that day barred any other.

**Cause.** The command asked whether the time was midnight in `--zone`. Only the reader knows what the file said.

**Fix.** Each record says whether it has a time, a day alone, or a midnight that a program may have written for a day. A server's own times are always times.
The doubtful kind counts as a day, but a delete of its moment holds back an edit. `--dry-run --json` writes a day in its own zone, and a server's midnight as 01:00+01:00, so that its lines read the same.
Unmarked posts of midnight that are out already are found by their text, as those of earlier releases are.

**Failed attempt.** Taking the doubtful kind for a time if the file has seconds and no other post shares it. A second test of the fix found that a newer file with one more post of that day then changed the first one's mark, and doubled it or brought it back.

**What is left.** A true midnight in a table is taken for a day, so its edit is published beside the old text, as that of any post with a date alone.

**Tests.** `TestAPostOfMidnightIsKnownAgainAfterAnEdit`, `TestOtherRowsDoNotChangeWhatAPostOfMidnightIs`, `TestThePreviewOfAServersMidnightIsTheSamePost` and `TestADeleteBarsNoOtherPostOfADayInItsOwnZone`.

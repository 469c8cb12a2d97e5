# An import guessed from the value whether a post had a time of day

Fixed. **Found by** an independent, model-run test of the clients and imports.

**How it showed.** A scheduled Mastodon post of 00:00:00 UTC got no mark. Once it was deleted, a newer archive with an edit brought it back.
The other way round, `2023-05-05` with a `timezone` column counted as 22:00, so one deleted post of that day barred any other.

**Cause.** The command asked whether the time was midnight in `--zone`. Only the reader knows what the file said.

**Fix.** Each record says whether it has a time, a day alone, or a midnight that a program may have written for a day. A server's own times are always times.
The doubtful kind is a time if the file has seconds and no other post shares it. `--dry-run --json` writes a day in its own zone, so that its lines read the same.
Unmarked posts of midnight that are out already are found by their text, as those of earlier releases are.

**What is left.** A true midnight in a table of whole minutes is still taken for a day.

**Tests.** `TestAPostOfMidnightIsKnownAgainAfterAnEdit` and `TestADeleteBarsNoOtherPostOfADayInItsOwnZone`.

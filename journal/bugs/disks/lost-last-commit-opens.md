# A store that had lost its last commit opened as an older one

Found by the project's own documents, which listed it as a limit.

**How it showed.** After a crash, a removed log, a damaged last record or a damaged meta page let the peer start without a word, and without writes that it had confirmed.

**Cause.** The store's files alone cannot tell a commit that was torn before its sync from one that was damaged after it.

**Fix.** After each sync the store notes bbolt's transaction and the log's length in `store.db.last`. A store that opens short of the note is refused, and the error says that removing that file opens it all the same.
A restored backup is older by whole transactions and has two sound meta pages, so it opens as before. Closing removes the note. It now also commits twice when there was no log, so that either meta page has everything.

| Option | Verdict |
|---|---|
| A flag in bbolt's header while a log exists | Misses a damaged last record, and a copy of that file alone could never be opened. |
| An unsynced note in a file of its own | The first fix. After a power cut it lagged by the system's write-back time, so damage to a commit of that time passed for a torn write. |
| Sync the note beside the commit | It could then be ahead, and a plain power cut would refuse a sound store. |
| Sync the note after the commit, before the update returns | Kept. |

**Cost.** A second sync a commit, and one more file. The format is the same, and older programs ignore the file.
In three alternating runs of `BenchmarkFile` on a busy machine, an insert went from 490–534 µs to 954–1,022 µs, and with 16 writers from 107–118 µs to 161–201 µs.

**What no store can notice.** Removing the note together with the log, which is how an operator asks to go on without the last writes.

**Tests.** `TestAStoreThatHasLostItsLastCommitIsRefused`, `TestDamageToACommitJustBeforeAPowerCutIsNoticed` and `TestABackupOpensInTheFolderOfAStoreThatCrashed` in `internal/store`.

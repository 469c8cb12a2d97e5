# A store that had lost its last commit opened as an older one

Found by the project's own documents, which listed it as a limit.

**How it showed.** After a crash, a removed log, a damaged last record or a damaged meta page let the peer start without a word, and without writes that it had confirmed.

**Cause.** The store's files alone cannot tell a commit that was torn before its sync from one that was damaged after it.

**Fix.** After each sync the store notes bbolt's transaction and the log's length in `store.db.last`. A store that opens short of the note is refused, and the error says that removing that file opens it all the same.
A restored backup is older by whole transactions and has two sound meta pages, so it opens as before. Closing removes the note. It now also commits twice when there was no log, so that either meta page has everything.

| Option | Verdict |
|---|---|
| A flag in bbolt's header while a log exists | Misses a damaged last record, and a copy of that file alone could never be opened. |
| Sync the note | Doubles the syncs of every commit, for damage that coincides with a power cut. |
| An unsynced note in a file of its own | Kept. It is exact after a crash of the process, and never ahead after a power cut. |

**Cost.** One small write a commit, and one more file. The format is the same, and older programs ignore the file.

**What is left.** After a power cut the note can lag by the system's write-back time, and damage to a commit of that time still passes for a torn write. So does removing the note together with the log.

**Tests.** `TestAStoreThatHasLostItsLastCommitIsRefused` and `TestABackupOpensInTheFolderOfAStoreThatCrashed` in `internal/store`.

**Expected to fail,** for what is left: `TestKnownBugDamageToACommitJustBeforeAPowerCutGoesUnnoticed`.

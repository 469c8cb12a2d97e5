# A peer whose store was removed went on confirming writes

Found by an independent, model-run test of the operator's tools.

**How it showed.** With `store.db` removed under it, a peer said `store_failed`, and yet acknowledged posts as a replica, made identities and answered `pending`. The advised restart lost all of that.

**Cause.** Only the status looked at the path. The store wrote on to the open file, and nothing at all looked at the log.

**Fix.**

- Every transaction first checks that the path still names the open file. That holds for updates that change nothing too, since their callers also say "saved".
  The failure is not made permanent: reads go on, because the open file may be the last copy of an identity's secret, and the file may be put back.
- A replica acknowledges a record that it holds without any update. So each write, move and admission ends with `Store.Check`.
- A removed log is no failure. Its edits are in memory, so the next commit or check moves them to bbolt, and a new log is made.

**Cost.** Two `stat` calls a commit, and three an acknowledgement.

**Tests.** `TestAStoreThatHasBeenMovedTakesNothingUntilItIsBack` and `TestALogThatIsRemovedWhileOpenLosesNothing` in `internal/store`, and `TestAStoreThatHasGoneAcknowledgesNothingThatItHeld` in `internal/node`.

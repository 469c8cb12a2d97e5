# Going on with an import after the upgrade doubled the posts that were pending

Found by an independent, model-run test of the fixes to imports and queries.

**Cause.** [Marks](import-old-file-deletes-newer.md) change a post's id, and the importer looked for unmarked copies only on the network.

**Fix.** It first notes the posts in the outbox. **Test.** `TestAPostThatAnEarlierReleaseLeftPendingIsNotMadeAgain`.

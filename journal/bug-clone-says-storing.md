# A copy of a running peer says that it stores

Still open. **Found by** an earlier model-run check.

**How it shows.** A peer's folder is copied and started beside it. Both say `storing`, and name no problem.

**Cause.** They have one key, and nothing reports a second peer that uses it.

**Fix.** None was tried.

**Expected to fail.** `TestKnownBugACopyOfARunningPeerSaysThatItStores`.

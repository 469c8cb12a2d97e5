# Five copies take over a minute to return

Still open. **Found by** the project's own documents.

**How it shows.** Two replicas and both standbys of a range with 20 MB leave. Five copies are back after about 90 s.

**Cause.** A copy on demand moves at the survivors' upload budgets.

**Fix.** None was tried.

**Expected to fail.** `TestKnownBugACopyOnDemandTakesOverAMinute`.

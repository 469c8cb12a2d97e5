# Five copies take over a minute to return

Still open. **Found by** the project's own documents.

**How it shows.** Two replicas and both standbys of a range with 20 MB leave. Five copies are back after about 90 s.

**Cause.** A copy on demand moves at the survivors' upload budgets.

**Why no fix exists.** Only the three survivors have the data, and each may send 1 Mbit/s at most. In a minute that is 22.5 MB together, if they answer no search.
One copy at least must leave them, so a larger range cannot be back in time without breaking the ceiling, and nothing bounds a range's size. This test's two copies of 20 MB are 40 MB.
Newcomers that passed on each other's halves could get near that bound, but not past it. More standbys would only move the case to a larger loss.

**Expected to fail.** `TestKnownBugACopyOnDemandTakesOverAMinute`.

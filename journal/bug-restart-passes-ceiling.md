# A quick restart passes the upload ceiling

Still open. **Found by** the project's own documents.

**How it shows.** Ten seconds that span a restart hold 1,185 kbit/s.

**Cause.** The ceiling's count, and the credit that a peer's own searches may borrow, start afresh.

**Fix.** None was tried.

**Expected to fail.** `TestKnownBugAQuickRestartPassesTheCeiling`.

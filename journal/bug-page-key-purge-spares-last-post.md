# The page's purge for a key file spares the last post

**Found by** an independent test of 38be699d, on real processes.

**How it showed.** A saved post that is dated 0.95 s ahead stays public after "Delete all your posts".

**Cause.** `leave.js` has a copy of the rule that was mended only in Go.

**Fix.** None yet, and no test shows it.

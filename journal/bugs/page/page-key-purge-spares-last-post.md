# The page's purge for a key file spares the last post

**Found by** an independent test of 38be699d, on real processes.

**How it showed.** A saved post that is dated 0.95 s ahead stays public after "Delete all your posts".

**Cause.** `leave.js` has a copy of the rule that was mended only in Go.

**Fix.** The first pass deletes all that it finds, and the second waits for those deletes. The copy also lacked the shorter and patient pages of `api.AllMatches`, and so could list nothing on a poor link. It has them now.

**Test.** `TestAKeyFilesPurgeTakesAPostThatIsDatedAheadEvenOnAPoorLink`, in Chromium.

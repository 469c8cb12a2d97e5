# `leave --key` left a saved post public

**Found by** an independent, model-run test of the clients.

**How it showed.** A post was saved with a date 0.9 s ahead, which peers allow. `leave --key` followed at once, ended well, and left it.

**Cause.** An app's purge listed only what was dated before its survey. [A local purge](purge-spares-post-dated-ahead.md) had been mended for this already.

**Fix.** Unless the caller gave an `until`, the first pass deletes all that it finds, and the second waits for those deletes.

**Test.** `TestAnAppsPurgeTakesAPostThatIsDatedAhead`.

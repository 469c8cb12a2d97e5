# An open stream for `from:me` made a new default identity once that was removed

Found by an independent, model-run test of the fixes to searches.

**Cause.** Since [streams follow names](live-keeps-old-names.md), they ask every 3 s who `from:me` is, and each time made the identity if it was missing.

**Fix.** Only the first time does. **Test.** `TestAnOpenStreamDoesNotRemakeARemovedIdentity`.

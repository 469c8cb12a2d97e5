# An empty `aſ` wrote as the default identity

**Found by** an independent, model-run test of the fixes.

**How it showed.** `{"aſ": ""}`, with a long s, passed the guard against an empty `as`.

**Cause.** The decoder matches names by Unicode case folding, and the guard by lower case.

**Fix.** The guard folds too.

**Test.** `TestARouteRefusesWhatItDoesNotTake`.

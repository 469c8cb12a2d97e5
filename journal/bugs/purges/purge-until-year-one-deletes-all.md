# A purge until the year 1 deleted every post

**Found by** an independent, model-run test of the clients.

**How it showed.** `"until": "0001-01-01T00:00:00Z"`, which Go and .NET write for a date that was never set, deleted all posts. A post with that `time` was dated now.

**Cause.** That is Go's zero time, which stands for a field that is left out.

**Fix.** It is refused, beside [null](null-as-purges-default.md).

**Test.** `TestARouteRefusesWhatItDoesNotTake`.

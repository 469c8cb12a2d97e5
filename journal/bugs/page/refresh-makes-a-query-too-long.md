# A refresh makes a long query too long

**Open.** **Found by** reading, in a model-run review of the page.

**How it shows.** A member reads down a list while over 200 new posts come. If its query has 482 to 512 bytes, the list's next refresh gets "the query is too long".

**Cause.** Pages from the top would no longer reach the list, so the page puts `until:` and a date before the query. That takes 31 of the 512 bytes.

**Not tried.** A request could carry that bound beside its query, which takes a new parameter.

**Test.** `TestKnownBugARefreshMakesALongQueryTooLong`.

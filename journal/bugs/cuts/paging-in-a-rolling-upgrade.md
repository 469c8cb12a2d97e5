# Paging fails in two ways during a rolling upgrade

**Open,** and named in the changelog. **Found by** an independent, model-run test of the operator's tools.

**How it shows.** Among six peers of 4fead28f, an upgraded one's search for people ended in empty, flagged pages without end, until four were upgraded. Once it gave 200 of 500 people before those.
And 4fead28f called four of five cursors damaged that an upgraded peer had given with a flagged page of posts.

**Cause.** Later pages of people end with a pass in the order of keys, which finds those who were renamed meanwhile. Old holders refuse that filter. The cursor for posts has a new bit.

**Why it stays.** No fix was built. Without the pass, a renamed person is on no page, so the flag is right, and a way round it would serve only old peers. Both end with the upgrade.

No test shows it, since the tests run no earlier release.

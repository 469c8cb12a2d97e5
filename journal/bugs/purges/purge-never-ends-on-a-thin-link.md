# On a thin link a purge deleted nothing

**Found by** an independent, model-run test of recorded histories.

**How it showed.** At 128 kbit/s, all of 110 long posts still showed two minutes after a purge.

**Cause.** `PostsBy` always asked for 100 posts, in a time that ignored the link's speed.

**Fix.** It and `DeletedAt` use [the shared reader](../live-searches/live-search-never-catches-up-on-a-thin-link.md), which asks for less and waits longer. Each page begins at full size, so one try is wasted for each.

**What is left.** The deletes themselves are slow there. In virtual time, posts of 2 kB took 6 s and 80 kB each.

**Test.** `TestAPurgeEndsOnAPoorLink`.

# Under a lasting flag, the cursor stopped giving posts

**Found by** an independent, model-run test on nine storing peers behind routers, three of which were killed. Each link had a delay of 20 ms.

**How it showed.** Pages of 100 gave 98 of 700 posts, and then none, with the same cursor. Earlier runs gave 200 to 300. `until:` found all 700.

**Cause.** [The page after a flagged one reads its range again](flagged-cursor-skips.md), from the top, and only then goes on. Reads in doubt are slow, since each waits for replicas that might be sure. The time ran out before the read had passed what was already given.
A search with few matches had the same fault sooner: a flagged page that found nothing did not move its cursor, however far it had read.

**Fix.** The cursor notes how far any page has read, with or without results. The next page makes two reads at once: the range again, and onward from there. If the first is sure, it alone counts, as before. Otherwise the page has what both found.
The same run then gave all 700, in nine pages. The two reads [now come in turn](../cuts/follows-lose-results.md).

| Option | Why not |
|---|---|
| More time for reads in doubt | The range grows with each page, so this only moves the stall. |
| Read onward first, and the range again only if that is sure | Cheaper under a lasting flag, but on a slow link the second read would never have time, and the flag would never end. |
| Read the range again only down to where the onward read begins | A read with a lower bound is not served by relays, so a hot tag's readers would turn to its lanes. |

**Cost.** One more read of a page, only after a flagged page.

**Test.** `TestAWalkInDoubtReachesTheEndThoughNoReadGetsFar`.

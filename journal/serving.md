# Replicas that will not serve

**Problem.** At 5% hostile peers one set in 860 has three hostile members. They answered heartbeats, so nothing evicted them, and storms on 20,000 peers
left writes [unsaved](lying-contacts.md#three-replicas). [Serve or be replaced](../docs/serving.md) is what came of it.

## Options

| Design | Beats | Does not beat | State |
|---|---|---|---|
| **Summons and jury,** after PeerReview's challenge | silence, "busy", serving only neighbours, taking turns | signed excuses, pages that hide posts | built |
| A second home for a failing shard | all refusals, since it blames nobody | three liars who keep readers from learning of it | not built or measured |

A second home needs readers to follow one honest holder's word against three, which they are now built not to do. At a gate it would also grant the rate twice.
It is still the likeliest answer to excuses.

## What was tried

**The usual three votes.** They evict only if each table finds the peer silent too, and it comes back by refuting. A replica can answer some tables and not others, so a ban
had to prove itself. Then three votes would let three colluders ban anyone. Hence nine of sixteen.

**Convicting one that does not store while its fellows can.** Three colluders can deny the two honest replicas their polls. Then two of the three say that they serve,
and the honest two have no lease. A juror sees just what it would see if the honest two served and the three pleaded. So any signed answer acquits, and that is the design's hole.

**Appealing against any replica that had lately been silent or busy.** That would remove bad replicas one by one, before three meet. It also fed overloads, in which
honest replicas ignore writers on purpose. Only rounds that run out of time count now. These are single runs in virtual time:

    murmur-lab run storm --mode virtual --peers 100 --load 10 --for 60s --seed 1 --posts FILE

| Appeals | Saved p50 / p95, ms | Search p99, ms | `partial`, of 4,620 | Bytes a post | Bans |
|---|--:|--:|--:|--:|--:|
| none | 551 / 8,880 | 498 | 39 | 134 kB | |
| after any failed call | 771 / 12,699 | 679 | 91 | 158 kB | 0 |
| **after rounds that fail for 5 s** | 572 / 10,699 | 503 | 48 | 137 kB | 0 |

On seed 2 the first and last rows were 421 / 1,322 and 401 / 991 ms, with 4 and 1 `partial`. The wait adds about 6 s to the time until a ban.
Two later builds of the last row had 71 and 52 `partial` on seed 1, so a small cost under overload may remain.

**Acquitting at the first answer.** Four replicas that took turns of 3 s were not convicted, and held a post for 74 s.

**Always waiting for a fourth page,** against three that acknowledge and drop. It finds the posts that three agree to hide, which a reader now does only if their pages
are empty or differ. It does nothing against four. In a storm on 300 peers at load 2, the median search for one word went from 178 to 203 ms, over its target,
and `partial` answers from 10% to 19%. It was left out.

## Wrong guesses

- A ban was thought to be the end of it. But a re-formed gate granted no slot until the next period, and accomplices who still named the old set put the re-forming off by a minute.
- A banned member was at first just removed from the table. The admissions that it had signed then stopped counting, so it is now remembered like any evicted one.
- A writer that was short of upload itself blamed its replicas, and spent more on appeals. It now appeals only with upload to spare.
- A post that waited for its admission took its terms' replicas for swamped, since none had answered, and paused for up to 14 s more.

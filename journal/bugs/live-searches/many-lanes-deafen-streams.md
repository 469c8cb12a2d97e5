# A stream heard no log of a term with over four lanes

**Found by** the fixes for [late posts](late-posts-behind-hand-overs.md), which left it as two expected failures.

**How it showed.** A tag flared for two seconds, which gave it over four lanes for 18 minutes. A stream then missed every late post and delete below its newest thousand posts, and said only `skipped`.
Among 24 followers with relays, most still showed deleted posts below the newest hundred after 10 s. Among 1,000 that would last for 11 minutes for each hundred.

**Cause.** A limit, chosen by arithmetic for a breaking event at its peak: above four lanes a home named none, and streams and roots read no log. But a width outlasts its flare, and the commonest words always have one.
A stream that took an outline in place of a swamped home gave up its logs too. By reading, so did a crowd's stream after any later page, since its own crowd counts as swamping the home.

**Fix.** The limit and the state of "sparing the holders" are gone. What the limit guarded against is bounded where it arises.

| Cost | Bound |
|---|---|
| The IDs and tips of 1,500 new posts a second | Among over four lanes a stream asks only for late posts, keeps no watch, and asks each lane every 7 s. It reads heads until it has passed their epoch, so a sleep across its end loses nothing. |
| A root's requests | Sixteen lanes a tick, which four epochs of four lanes could take before. A lane with silent holders no longer holds up the others. |
| A relay's upload | One list for each request, as before. A list longer than a page yields when a long page does. |
| One liar that names 256 lanes | Over four take two holders' word. A lone claim that is repeated counts as a hand-over, so three liars beside one honest holder cause `skipped`, and no silence. |
| One lane with too few holders | The stream makes passes, and goes on with the other logs. |
| A swamped home's watches | Its 256 places. |

**Weighed, and not built.**

| Option | Why not |
|---|---|
| Roots log only the tombstones of posts that they have served | The earlier plan. But a follower also has posts from its passes and from before the crowd, and from other relays than those whose logs it reads. Six roots at 44 posts a tick serve 240 a second, so it would spare nothing below that rate. |
| Logs list four bytes for a delete, and the reader asks for those that it needs | About a twentieth of the bytes at the last hop. It takes a second exchange, and salts, or an author could hide a delete behind a twin. It is the one to build if deletes ever fill the lists. |

**Wrong at first.** The new tests passed without the fix, because a test's first epoch ends after 80 s, and the posts that mattered went to the home again.

**Cost.** By arithmetic, a stream sends about 25 bytes a second for each lane, and a root up to 2.2 kB a second for each query. Each follower gets all of its term's tombstones about four times: 4 kB a second if 7 posts a second are deleted, and at most 11 kB in a crowd.
By reading, a stream whose map still gives a cooled word over four lanes reads its first page once a second, for up to 20 minutes. No large run was made.

## What is left

A relay's list holds 160 deletes and 640 late posts, and a follower takes one every 2 s, for the last 8 s. Above 20 deletes a second it therefore says `skipped`, and above 80 it misses some. Late posts do the same above 80 and 320. Those figures are computed.

**Tests.** `TestAStreamGivesLatePostsAndDeletesAmongManyLanes` and `TestACrowdHearsOfLatePostsAndDeletesAmongManyLanes` fail without the fix. `TestOnePeersWordIsGoodForFewLanesAndOwnsUpToTheRest` has the liars.
`TestKnownBugACrowdMissesSomeOfAFloodOfDeletes` is expected to fail. 34 peers delete 500 posts at once, and half a minute after the last is saved a stream still shows 18 to 258 of them, on ten seeds.

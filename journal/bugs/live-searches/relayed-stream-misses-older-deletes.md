# A stream with relays reported no delete below its newest hundred posts

Streams now [go by arrival](../../decisions/live-searches-by-arrival.md), which cures what is left below, except in ranges that were handed over.

**Found by** the fix for [late posts of hot queries](live-hot-misses-late-post.md), which left it.

**How it showed.** A stream gave a post, 150 more followed, and its author deleted it. The stream said nothing for as long as the query had relays.

**Cause.** Relays hold a hundred posts, and such a stream read nothing else, so that a crowd could not swamp the replicas. One that had fallen behind did the same.

**Fix.** Both look at their strays, at a pace that the crowd sets. Contacts already say how far the relays reach, and there are two for every three followers. A stream lets a second pass for each relay, and at least 12, so the replicas get under two looks a second. The microseconds of its beginning spread the looks over that time.

**Rejected.** Asking each post's author, by reading. That takes a read for each post, and a query of one author would send its whole crowd to one shard.

**Cost.** A look covers a hundred posts. With 1,000 followers there is one in 11 minutes, and a stream forgets all but its newest thousand posts meanwhile. Relays are at most three quarters of the members, so a crowd that outnumbers those looks more often.

**Test.** `TestAStreamWithRelaysReportsTheDeletesOfOlderPosts`, `TestAStreamWithRelaysHearsOfADeleteBelowWhatTheyHold` and `TestACrowdOfFollowersSparesTheReplicas`.

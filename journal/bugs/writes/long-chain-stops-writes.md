# A chain of over 16 hand-overs stopped the writes at its end

**Found by** an independent reading of the code, as a lead. A test reproduced it.

**How it showed.** A word's home had 20 nested hand-overs around one date. A post of that date stayed pending for good, and so did the delete of a saved one.
Ever denser posts around a date make such a chain. Each link takes half a shard of them, or an eighth among ties.

**Cause.** A writer gave up after 16 redirects, while replicas and readers knew no such limit.

**Fix.** The writer's limit is the longest chain that shards allow, and is defined beside that rule.

**Cost.** Liars that make up a chain can hold one try for 258 rounds. Each is paid from the upload's budget.

**Test.** `TestWritesReachTheEndOfALongChainOfHandovers`. It puts the chain on the disks, since 650,000 posts would take too long.

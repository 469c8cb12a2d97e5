# Rechecks missed most shards, and could put a deleted post back

**Found by** a model-run reading of the documents.

**How it showed.** One word of a long post lost it after two minutes, or the author's card was lost, and the device never noticed. And if a copy of a folder deleted a post and the author's shard lost the tombstone, the original put the post back.

**Cause.** The later looks sampled six shards in all, and left out cards and records among ties. A mend asked only the author's shard for a tombstone, and took a term that had one for a term that lacked the post.

**Fix.** The looks after an hour and a day go to every shard. A card is looked for with its post, but is no witness that the post stands. A record among ties is searched for. If the author's shard lacks a post, a mend first searches all its terms for a tombstone.

**What failed.** The card at first took its turn as the one confirmed shard of a look. That look could then mend nothing, which `TestAPostThatThreeContactsLedAstrayIsMendedAfterARestart` showed.

**Not chosen.** Taking every identity for shared. No post that all its shards had lost would then be put back.

**Cost.** By [the earlier measurement](../../decisions/false-routes.md#the-author-looks-again), a look at every shard is 13 kB a post, so about 23 kB more on 98 (computed).

**Left.** If every shard loses the tombstone, the original sees just what it would had there been no delete. Only the copy's own recheck can then put the tombstone back. Ties have no test.

**Tests.** `TestALossInAnyOneShardOfALongPostIsMended` and `TestALookBringsBackNoPostWhoseTombstoneAnyShardHas` fail without the fix.

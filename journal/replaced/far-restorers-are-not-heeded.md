Replaced by [copying from returners](../decisions/copying-from-returners.md), which leaves nothing to await.

# Whole answers lacked what members restored from beyond the replicas' tables

**Found by** [the fix that made the flag](restoring-is-unflagged.md), which left it.

**How it showed.** Among 136 members with sparse tables, three came back from their own side with a post whose word lay across the ring. Its replicas saw the gap, and gave whole answers without the post until it was restored.
In a large network nearly every word is that far.

**Cause.** Only a member's word flags a shard, and a replica took only its own table and memory as proof that a caller is one. The same went for far clients that restore, and for late terms.

**Fix.** A replica asks the members around the caller's place, and heeds it if four of them list it, miss it or have lost it. What the caller says meanwhile is kept, and counts from then on.
An inquiry takes a visitor's place, so strangers cause no more work at once than before. While such a restorer is silent, each sweep asks whether it is away, so it is awaited for a day like a near one.
Restorers now count by their places. Otherwise one subnet could join under three keys in turn, and flag any shard.

| Option | Why not, by reasoning |
|---|---|
| Look the caller up | A route names neither a member that has become a client nor one that has gone silent. One lying contact can also leave out one name unnoticed. |
| Heed only those who have lately been away | A nap would buy that. |
| Check a far survivor's alibis in the same way | One liar who had been on such a side could flag every shard of the network. |

**Cost.** Three hostile members can now keep any shard flagged, where they had to be in its replicas' tables. Any three can in truth retire the rest and save a post of any word, so we know of no sign that sets liars apart.
A new request, Presence: two lookups and about 14 calls from each replica for each far restorer. Peers of the last release do not answer it, so the flag needs four upgraded neighbours.

**Left.** Under three far holders still flag nothing, even with alibis.

**Tests.** `TestWhatMembersRestoreFromBeyondTheTablesIsFlagged` and `TestItTakesThreeMembersToFlagAShardFromAfar` fail without the fix.
So does `TestRestorersThatOnlyTheirNeighboursKnowAreAwaitedForADay`, whose replicas joined later. `TestRestorersOfOneSubnetCountOnce` has the places.

# A post that came by repair missed its recall

**Found by** a model-run reading of [the journal](../writes/delete-naps-after-split.md).

**How it showed.** Some holders of an author's shard had a post and others its recall, as after a cut. Repair gave all of them both. Whole answers showed the post for as long as the deleting device stayed away.

**Cause.** Only an admission looked among the recalls.

**Fix.** The update that stores either looks for the other. It puts the tombstone in the post's place, which makes the usual duty.
A post in a child is on other peers than its recall. So the first replica's slow pass over leftovers also looks up the post of each recall. That finds the pairs that earlier releases stored, too.

**Cost.** One read of the store for each post at its author's shard. A recall in a range that is handed over costs a search in each pass, of which a peer makes one in 20 s at most.

A delete that waits for its post can be cancelled, offline too, and leaves its recall. The holders see the same whether it was cancelled or its device is away. So such a recall now also deletes a post that had passed it, as it already stopped one that came later. [A later fix](../writes/cancelled-delete-is-made.md) made `cancelled` true again.

**Tests.** `TestAPostAndItsRecallThatMeetByRepairEndInADelete` and `TestARecallFindsItsPostWhereTheAuthorsShardHasSplit` fail without the fix.

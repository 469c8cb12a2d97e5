# A receipt said `deleted` while its post still showed

**Found by** an independent, model-run test with cuts: the post showed in whole answers for as long as the cut lasted.

**Cause.** A delete goes to its author's shard first, and then to the post's terms. [A receipt that looked for a delete](receipt-outlives-delete.md) took a tombstone in that shard for the end.
So did a repeated publish, and one whose receipt had been erased with its identity.

**Fix.** A peer that finds such a tombstone makes the delete itself, and the receipt says `deleted` once that is saved. From the time that a delete may have left, the receipt says `pending`: the post is then neither on all of its shards nor off them.

**Rejected.** Saying `saved` meanwhile. The other device may have been told long ago that its delete is saved.

**Cost.** The first receipt after a delete on another device repeats that delete, which takes no slot, and waits up to 2 s for it. If it takes longer, it is listed as pending on this peer too.

**Tests.** `TestAReceiptSaysDeletedOnlyOnceTheDeleteIsSaved` and `TestARecoveredReceiptSaysDeletedOnlyOnceTheDeleteIsSaved`.

Replaced by [purges that holders apply](../decisions/purges-by-epochs.md).

# A cancelled purge dropped its own peer's pending posts

**Found by** an independent, model-run test of the clients, from the code.

**How it showed.** A shared identity had a post pending, and cancelled a purge during its wait for other devices. The post never appeared, and its receipt said `deleted`.

**Cause.** The purge's cutoff was saved by then, and stops any device's post.

**Fix.** The update that cancels a purge notes its cutoff, and the peer's posts ask the replicas to pass that one over.

**Rejected.** Counting the posts as accepted at the cancel. That would also lift an earlier purge of another device. So would ignoring the answer, since a replica shows only the first cutoff that it finds.

**Cost.** One more field in a request to admit, and 71 bytes on disk for each cancel until the identity is removed.

**Tests.** `TestACancelledPurgeDropsNoPendingPostOfItsOwnPeer` and `TestACancelledPurgeLiftsNoOtherDevicesPurge`.

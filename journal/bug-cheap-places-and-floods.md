# Places, upload and disk space are cheap to take

**Found by** the project's own documents. Still open.

## One tombstone in any number of shards: two fixes failed

**How it showed.** One slot stored the tombstone of no post in 100 of 100 shards.

**Cause.** A tombstone names no terms, so it fits any shard.

**Built and removed** (9c306e6). A term's replica that lacked the post asked for it, and took the tombstone only if the post had that term. That stopped the flood, and an independent, model-run test of the fixes found two worse bugs.
The delete of a cancelled post never ended, since its text is gone. And a delete or purge sent the text of a post that had never left the device to the replicas of all its terms.
A device of an earlier release could not answer either, so some of its deletes stayed pending.

**A second attempt** (f2d0645) claimed the slot for the tombstone and a list of its post's shards together, and sent that list in place of the text. The delete ended, and a slot bought no other shard.
But the list gives every replica hashes of all the post's words, which a dictionary reads, and replicas of the last release refuse its pass. A hash tree would hide the list and still be refused.

Expected to fail: `TestKnownBugOneTombstoneIsStoredInAnyNumberOfShards`.

## Many sockets: no fix

Under 83 requests a second from 60 sockets, a replica serves 0 or 1 of another reader's 20. Each flooder has its own address and key, and asks less often than that reader. They ask for several times the upload,
and readers need no account, so any rule that favours the one must favour a flooder in its place. Counting a subnet as one sender would stop an attacker with one host, but also put all honest readers behind
one NAT or on one private network together. It was not built. The peer stays within its budget and says that it is busy.
Expected to fail: `TestKnownBugManySocketsKeepAPeerFromServingOthers`.

## Cheap places: no fix

Eight keys drawn against 20 members hold three of a word's five places on a private network. If a place followed from something that cannot be drawn again, somebody would have to hand that out, and there is no server.
A public network uses the subnet. On a private one the attacker may choose addresses too, and more work for a key slows members as much as it.
Expected to fail: `TestKnownBugAFewDrawsOfKeysBuyAQuorumOfAWord`.

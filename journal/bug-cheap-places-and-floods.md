# Places, upload and disk space are cheap to take

**Found by** the project's own documents. Disk space is fixed.

## One tombstone in any number of shards: fixed

**How it showed.** One slot stored the tombstone of no post in 100 of 100 shards.

**Cause.** A tombstone names no terms, so it fitted any shard.

**Fix.** A term's replica that lacks the post answers that it wants it. The writer sends it along, with its signature blanked so that nobody can show it. Its id must be the tombstone's, and it must have the term.
A slot thus buys no more shards for a tombstone than for a post.

**Cost.** A round trip at replicas that the post never reached. A device of an earlier release cannot answer. Its delete of such a post is finished by the author's replicas, and if those lack the post too, it stays pending until the device is upgraded.
Tombstones that were stored before stay, since nothing tells them from true ones.

**Tests.** `TestATombstoneIsStoredOnlyUnderTheTermsOfItsPost`, `TestADeleteIsSavedUnderATermThatItsPostNeverReached`.

## Many sockets: no fix

Under 83 requests a second from 60 sockets, a replica serves 0 or 1 of another reader's 20. Each flooder has its own address and key, and asks less often than that reader. They ask for several times the upload,
and readers need no account, so any rule that favours the one must favour a flooder in its place. Counting a subnet as one sender would stop an attacker with one host, but also put all honest readers behind
one NAT or on one private network together. It was not built. The peer stays within its budget and says that it is busy.
Expected to fail: `TestKnownBugManySocketsKeepAPeerFromServingOthers`.

## Cheap places: no fix

Eight keys drawn against 20 members hold three of a word's five places on a private network. If a place followed from something that cannot be drawn again, somebody would have to hand that out, and there is no server.
A public network uses the subnet. On a private one the attacker may choose addresses too, and more work for a key slows members as much as it.
Expected to fail: `TestKnownBugAFewDrawsOfKeysBuyAQuorumOfAWord`.

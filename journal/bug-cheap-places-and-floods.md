# Places, upload and disk space are cheap to take

Still open. **Found by** the project's own documents.

**How it shows.** Eight keys drawn against 20 members hold three of a word's five places. Under 83 requests a second from 60 sockets, a replica serves 0 or 1 of another reader's 20. One slot stores a tombstone in 100 of 100 shards.

**Cause.** On a private network a place follows from a key. Upload is shared among senders, and a sender costs nothing. A tombstone names no terms, so it fits any shard.

**Fix.** None was tried.

**Expected to fail.** `TestKnownBugAFewDrawsOfKeysBuyAQuorumOfAWord`, `TestKnownBugManySocketsKeepAPeerFromServingOthers` and `TestKnownBugOneTombstoneIsStoredInAnyNumberOfShards`.

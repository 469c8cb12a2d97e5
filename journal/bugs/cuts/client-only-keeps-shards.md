# A member that was switched to `--client-only` kept its shards for good

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A storing peer was restarted with `--client-only --max-disk 1MB`. It kept all 3,704 postings, called its disk full and refused its member's posts.
The text of a post that was deleted since stayed in its store.

**Cause.** Only a replica's sweep drops postings, and a client starts no replica.

**Fix.** A client that has postings runs that sweep, with no window to keep. It visits the replicas, and drops each shard that three of them hold in full without the `partial` mark.
Before that it takes the range out of its saved table. Otherwise it would come back as a member that vouches for writes which it no longer has.

**Rejected.** Dropping everything at the start. It may hold the last copies, as when a whole network is restarted with the flag by mistake.

**Cost.** A comparison with each replica of each range that it held, a minute after the start. For what is left it tries again ever less often, down to once an hour.
If it stores again, it copies its ranges anew. A shard with an entry that the replicas lack and may not take stays whole.

**Tests.** `TestAMemberThatBecomesAClientDropsWhatItsReplicasHold` and `TestAClientThatHasDroppedARangeNoLongerVouchesForIt` in `internal/node`.

# Two replicas lost their leases in a hostile storm

Still open, and seen once. **Found by** the lab's storm on 2,000 peers, a fifth of them hostile (seed 9202), when it was rerun after [another fix](../hostile-peers/three-liars-empty-a-neighbourhood.md).

**How it shows.** At second 85, 40 s after the last fault, two honest replicas of one range began to catch up, and had no lease 15 s later. The range had no quorum for 13 s.
One of the audit's posts waited for its card's shard, first for `leases` and then for `disagreement`, and was still pending after 19 s. We have not checked that this shard lies in that range.

**Cause.** Not traced. The logs show no eviction, break or ban there at the time. A misleader was a replica, and a flooder a voter.

**What failed.** We guessed at the flooders' profiles, which go to card shards. A storm of 120 peers with those, and without naps, stalls or other floods, stuck no range.
A replay of the full storm in virtual time was stopped before it reached that second. No fix was tried, and no test shows it.

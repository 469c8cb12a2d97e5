# A client with two keys could have honest replicas banned

**Found by** an independent, model-run test of guards.

**How it showed.** A client claimed a slot with key A at three of a gate's replicas, and appealed key B's claim on that slot against them. Honest juries banned all three within 25 s.

**Cause.** A shard of claims is named by 50 bits of its author's hash. Nobody can match a given key in those, but two of one's own match after some 2^25 draws. A replica took every claim in the shard for the asker's, and answered `Taken` with A's.
Jurors did compare authors, so to them that was an excuse.

**Fix.** One rule, `shard.Bars`, says for replicas, writers and jurors whether one claim keeps another from its slot. Vacant slots, records that may wait and loans are counted from the author's own claims.

**What failed.** Only passing over other authors' claims. A claim's key in the store names its slot and record, but not its author. So A could claim B's slot for B's record, before or after B, and the store then had no claim of B's.
In the test, four replicas then signed that slot for two records. So another key's claim bars the one claim that has its ID, and repair never puts one key's claim in the place of another's.

**Cost.** Replicas that were given twins' claims with one ID differ in that entry until the period ends. A juror of the last release still takes the refusal of such a claim for an excuse.

**Test.** `TestTwinKeysHaveNoReplicaBanned`, and `TestATwinKeyCannotFreeAnothersSlot` for the attempt that failed.

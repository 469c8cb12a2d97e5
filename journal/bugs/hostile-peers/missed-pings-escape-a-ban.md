# Replicas that miss some pings are never banned

Still open. **Found by** the project's own documents.

**How it shows.** Three replicas ignore writes and summonses, and also pings for 3 s in every 9. A post is pending after two minutes. If they answer every ping, it is saved in 16 s.

**Cause.** A juror acquits at the first missed ping, since a paused or swamped peer misses those too. An eviction takes 9 s of silence. So there is room between the two.

**What failed.** We let a trial go on until the third absence.

| The three | Today | With the attempt |
|---|---|---|
| miss pings for 3 s in 9 | pending | saved in 64 s |
| miss them for 3 s in 6 | pending | pending |
| say that they are [cut off](../disks/restored-peer-is-banned.md) | pending | pending |

It costs an attacker nothing to move down a row. But the attempt convicts a peer that was away and is then too slow for three hearings, which `TestTrials` forbids. It was dropped.
An honest replica that stalls every few seconds gives a juror the same hearings as the liars do, so only a [ban without guilt](three-hostile-replicas.md) could end this.

**Expected to fail.** `TestKnownBugReplicasThatMissSomePingsKeepAWordPending`.

Replaced by [copying from returners](../decisions/copying-from-returners.md), which leaves nothing to await.

# Two crashes ended the flag of restoring

**Found by** an independent, model-run test on 24 processes.

**How it showed.** Three members returned from their own side, had their words flagged, and went down. Then two replicas of one word crashed. About 15 s later, whole answers lacked its saved post.

**Cause.** Restorers visit only the five replicas. Two stand-ins and two standbys gave four sure pages, and so outvoted the three that knew.

**Fix.** A poll's reply says where the replica awaits something, and a standby flags what three do. Replicas go only by their own visitors, so no flag can keep itself alive, and each ends as soon as before.

| Option | Why not, by reasoning |
|---|---|
| Visit the standbys too | Members that join ahead of them would still know nothing, and it takes two more comparisons for each visit. |
| Replicas also flag what three fellows do | Four of them would bear each other out after the restoring had ended. |
| A standby heeds two replicas | Two liars could then flag their shards. |

**Cost.** An added field in a poll's reply, of up to 64 spans, which is sent only when the report changes. Beyond 64, a standby also flags what lies between some of them. It takes three upgraded replicas.

**Later.** Once three of the replicas that were visited were gone, the flag still ended. So polls now name each restorer, and a holder awaits those that three replicas do. It keeps them once it serves as a replica, and takes no more from then on, so no flag keeps itself alive.

**Test.** `TestTheFlagOfRestoringOutlastsAllOfItsReplicas`.

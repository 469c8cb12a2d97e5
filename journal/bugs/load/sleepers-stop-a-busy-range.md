# Sleepers that returned slowed a busy range, or stopped it

**Found by** `TestABusyRangeGoesOnSavingAfterThreeNaps`, which failed on about one seed in eight. Its range takes 60 posts a second on a quarter of the usual upload, and three replicas wake over a thousand posts behind.

We printed each member's bytes by method, its lease and its partners every 5 s. There were two failures, with one cause each.

| How it showed | Cause | Fix |
|---|---|---|
| Nothing was saved for 20 s | The sleepers joined, far behind, in place of replicas that had leases. A replica's want of a lease is a sign of a halt only once its backlog has been fetched. But a first poll of a stand-in lists no backlog, since the two have yet to be compared. So three stand-ins that lacked leases for a few seconds were enough. | It is a sign only once all that the replica held has been copied, whether by tags or by comparing. Until then the sleeper could get no lease either. |
| Four replicas had leases, and saved 15 posts a second | The sleepers fetched as `vital`, though no set waited for them. A backlog takes all that it is given, so every answer was marked, and the writers fell to under one round a second. Acknowledgements then had 1 of a replica's 25 kB a second, and copies 15 or more. | A member that its set passes over asks with the urgency `returning`, in polls too. That is paid like `needed`, which marks nothing, unless readers are short. Then it is paid like `vital`, as before. |

No rule of leases changes: the model lets a peer join at any time.

| In virtual time, one run a seed | Fails | Least saved in the last 20 s, where 600 are demanded |
|---|--:|--:|
| Before, seeds 1 to 16 | 0 | 717 |
| Before, with the trace, which draws other schedules: seeds 1 to 28 | 4 | 0, 6, 283 and 449 |
| After, with the trace, seeds 1 to 12 | 0 | 1,019 |
| After, seeds 1 to 24 | 0 | 815 |

The two fixes were not measured apart.

**A wrong guess.** We took the lists of tags for most of the polls' 11 kB a second. While the set changes, about two thirds are reports, and the 300 bytes of remembered stamps that every poll asks for once some stretch has been stuck for a beat.
Neighbours in need poll twice a second then. Neither was changed, so a stand-in's first copy still takes up to 45 s here.

**A test that showed nothing.** With two sleepers, 20 or 30 posts a second and no stand-in behind, 2 to 10% of posts were late after the waking, with the fix or without. We did not keep it.

**Cost.** A sleeper returns later to a range whose upload goes to writes. Its stand-in serves meanwhile.

**Tests.** That one, unchanged, and `TestASleeperDoesNotJoinReplicasThatItHasYetToCompare`. `TestASleeperCatchesUpWhileReadersSwampItsFellows` holds the other side.

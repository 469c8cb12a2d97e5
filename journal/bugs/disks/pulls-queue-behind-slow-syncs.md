# On a slow disk each poll's entries were fetched later than the last

**Found by** `TestReplicasWithSlowDisksKeepTheirLeases`, on 5 of 80 seeds, after an unrelated change had reshuffled them. Before that it passed on 70.

**How it showed.** With syncs of 1.8 s, a replica had just heard its fellows, but had stored what they listed only as of 8 s before.

**Cause.** A partner's pull waited for its own sync before it fetched the next poll's entries. A write waits for two syncs at worst, which is 3.6 s, and polls come every 3 s. So the lag grew until a lease ran out.

**Fix.** A poll starts a second pull if the first only waits for the disk, and the first then ends. So a partner still gets one fetch at a time, and has two batches in memory at most.

**Test.** That one, on seeds 1 to 80.

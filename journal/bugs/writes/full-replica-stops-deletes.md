# Among three peers, one full disk stopped deletes

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A delete stayed pending, and its post public, although the full peer had freed its reserve and nothing else used that.

**Cause.** Only the author's outbox could use the reserve. At a replica a tombstone brings a duty, and a cutoff is a new entry, so both were refused. The replica also could not copy the posts and claims that its two fellows held, so it had no lease.

**Fix.** Deletes and a replica's table may use half of the room that postings must leave. Among three members, a full one puts its fellows' entries there too, and rules on no new claim, so those stay few.

**Rejected.** Giving replicas the whole reserve, without a bound: others' deletes would pass `--max-disk`, and take the room of the member's own. Copying into it in larger networks, where posts go on and would use it up at once.

**Also gained.** Eight disks that filled one after another used to flag answers, and no longer do (`TestDisksThatFillOneAfterAnotherFlagNoReads`). Five that each lack another post still do.

**What is left.** A profile's removal needs a slot, and a claim does not show what it is for, so that still waits for room. So do deletes once the half is used up, or where more than three peers store and fewer than three replicas have both room and a lease.

**Test.** `TestOneFullDiskAmongThreeStopsNoDelete`, `TestUpkeepGoesOnInAFullStoreAndLeavesRoomForOwnWrites` and `TestKnownBugOneFullDiskAmongThreeKeepsAProfile`.

# A purge counted a post twice

**How it showed.** On a busy machine, `murmur leave` said that it had deleted up to 246 of a burst of 200 posts.

**Cause,** by reading. A purge sweeps once before its cutoff and once after, in two stages. The count passed from one to the next, and the ids behind it did not. A holder that lagged listed deleted posts again, which were deleted and counted once more.

**Fix.** The stages share the ids that they have counted.

**Across a restart.** The ids were kept in memory, and the count was stored only with each stage. A restart between the sweeps counted such a post again. One during a sweep lost that sweep's count: 144 of 200 on processes.
Each id now goes to disk in the update that puts its delete into the outbox, so it costs no sync, and about 80 bytes until the purge is over. We had feared for full disks. There the ids are left out, so the purge works, and a restart can still spoil its count.

**Not reproduced on processes.** Twelve peers and six busy loops on three cores counted 200 in six runs of six, before the fix and after. The test has the holders list a deleted post.

**Tests.** `TestAPurgeCountsOnceAPostThatAHolderIsSlowToClear`, `TestAPurgeKeepsItsCountAcrossARestart`.

`TestKnownBugAPurgeMiscountsAcrossARestartOnAFullDisk` is expected to fail: it counts 28 of 60.

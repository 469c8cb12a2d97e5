# A purge counted a post twice

**How it showed.** On a busy machine, `murmur leave` said that it had deleted up to 246 of a burst of 200 posts.

**Cause,** by reading. A purge sweeps once before its cutoff and once after, in two stages. The count passed from one to the next, and the ids behind it did not. A holder that lagged listed deleted posts again, which were deleted and counted once more.

**Fix.** The stages share the ids that they have counted.

**Still open.** The ids are kept in memory, and the count is stored only with each stage. A restart between the sweeps counts such a post again. One during a sweep loses that sweep's count: 144 of 200 on processes. `TestKnownBugAPurgeMiscountsAcrossARestart` shows both.
Storing the count more often would only make the second smaller. An exact one needs each id on disk, written with its delete. A purge must work on a full disk, where those ids would need room that grows with the posts. That was reasoned, not built.

**Not reproduced on processes.** Twelve peers and six busy loops on three cores counted 200 in six runs of six, before the fix and after. The test has the holders list a deleted post.

**Test.** `TestAPurgeCountsOnceAPostThatAHolderIsSlowToClear`.

# A purge counted a post twice

**How it showed.** On a busy machine, `murmur leave` said that it had deleted up to 246 of a burst of 200 posts.

**Cause,** by reading. A purge sweeps once before its cutoff and once after, in two stages. The count passed from one to the next, and the ids behind it did not. A holder that lagged listed deleted posts again, which were deleted and counted once more.

**Fix.** The stages share the ids that they have counted. They are kept in memory, so a restart between the sweeps can still count such a post again.

**Not reproduced on processes.** Twelve peers and six busy loops on three cores counted 200 in six runs of six, before the fix and after. The test has the holders list a deleted post.

**Test.** `TestAPurgeCountsOnceAPostThatAHolderIsSlowToClear`.

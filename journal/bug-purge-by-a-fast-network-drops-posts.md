# After a purge, clocks that were put right made the network drop new posts

Fixed. **Found by** an independent, model-run test of the fixes to purges. It was a regression: every purge of all had just begun to leave a cutoff, and a post's first write to heed one.

**How it showed.** Five peers shared a clock that was 80 s fast. `delete --all` ended, and the clock was put right. New posts stayed pending, and were dropped as `deleted` once the time reached the purge's.

**Cause.** A cutoff stops what was accepted before it was made, by two readings of a clock that had gone back in between. The writer could not even verify the cutoff meanwhile, and so distrusted the replicas that showed it.

**Fix.** A replica passes over a cutoff that is dated in the future. And a peer lifts the cutoff of its own purge once that has ended, since it has dealt with all its earlier posts. With only the first half, a post that was offline until the purge's date was still dropped.

**What is left.** Such an offline post on another device, or an app's, cannot be told from one that the purge was meant for. It is dropped as [any fast purge](../README.md#known-issues) drops one.
In turn, a post that was pending elsewhere before the purge can go out while the cutoff lies in the future.

**Test.** `TestAPurgeByAFastNetworkStopsNoLaterPost`.

## A machine that has just resumed

The same test found the same root with right clocks. A virtual machine was stopped for 40 s while another device's purge ended. A post that it made at once after resuming got 201 and `deleted`, 8 times of 10.

Its time lagged, so the post seemed to be from before the purge. A post now counts as no older than the peer has held it, by the time that the peer has learned since. `TestAPurgeDuringAMachinesStopDropsNoPostThatItMakesAfterwards`.

The price is the opposite case, which reads the same: a post that was pending through such a stop gets past the purge, unless the machine's wall clock is put forward first. Keeping a post destroys less than dropping one.

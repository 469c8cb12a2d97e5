Replaced by [ordering purges and posts by numbers](../../replaced/purges-by-numbers.md).

# After a purge, clocks that were put right made the network drop new posts

Fixed. **Found by** an independent, model-run test of the fixes to purges. It was a regression: every purge of all had just begun to leave a cutoff, and a post's first write to heed one.

**How it showed.** Five peers shared a clock that was 80 s fast. `delete --all` ended, and the clock was put right. New posts stayed pending, and were dropped as `deleted` once the time reached the purge's.

**Cause.** A cutoff stops what was accepted before it was made, by two readings of a clock that had gone back in between. The writer could not even verify the cutoff meanwhile, and so distrusted the replicas that showed it.

**Fix.** A replica passes over a cutoff that is dated in the future. And a peer lifts the cutoff of its own purge once that has ended, since it has dealt with all its earlier posts. With only the first half, a post that was offline until the purge's date was still dropped.

**What is left.** Such an offline post on another device, or an app's, cannot be told from one that the purge was meant for. It is dropped as [any fast purge](../../../docs/known-issues/README.md) drops one.
In turn, a post that was pending elsewhere before the purge can go out while the cutoff lies in the future.

**Test.** `TestAPurgeByAFastNetworkStopsNoLaterPost`.

## A machine that has just resumed

The same test found the same root with right clocks. A virtual machine was stopped for 40 s while another device's purge ended. A post that it made at once after resuming got 201 and `deleted`, 8 times of 10.

Its time lagged, so the post seemed to be from before the purge. A post now counts as no older than the peer has held it, by the time that the peer has learned since. `TestAPurgeDuringAMachinesStopDropsNoPostThatItMakesAfterwards`.

At first that held for a post of any age. A further test found that one which was pending through such a stop then outlived `leave`, since the two read the same. So it now holds for 5 s from the post's acceptance: `TestAPostThatWasPendingThroughAMachinesStopObeysAPurge`.

**What is left** lies on both sides of that. A later post that waits offline for longer is dropped, as is one whose machine's clock is put forward first: `TestKnownBugAPurgeDuringAMachinesStopDropsALaterPostThatWaitsOffline`. And one that was taken in the last seconds before the stop can get past the purge.

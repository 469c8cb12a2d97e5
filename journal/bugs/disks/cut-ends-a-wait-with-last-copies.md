# A cut made a stopping peer leave with the last copies

**Found by** reading [the fix for replaced machines](../cuts/replacing-machines-loses-large-range.md), and then shown in virtual time.

**How it showed.** A range's seven holders were stopped, and lost their connections 5 s later. All had exited after 48 s, and no running peer had the posts.
A holder that was already cut off did not wait at all.

**Cause.** Silence was taken for a network that has stopped.

**Fix.** Members that stop say farewell first, and now do so to their 48 nearest, even when cut off. A peer without a majority
takes itself for cut off if half of those are silent and have said none, or 28% once it has begun to wait. It then goes by the copies that they last reported, and waits with no limit if a range would have under three.

**What failed.** With only that, the five that had waited left within 12 s of the heal. The other side had re-formed the set without the posts, and its leases passed for whole copies.
A flagged lease now counts only once that replica has compared the range with the stopping peer's copy, and lacks nothing.

At first 28% sufficed for any peer. An independent, model-run test stopped two of five, restarted a third, and stopped the rest. The third had forgotten the first farewells, and never exited. `TestTheLastPeerStopsThoughItHasMissedFarewells`

**Cost.** If most members have crashed, the last holders that are stopped wait until a second signal. So may a minority that has five holders of one range. A stop while cut off takes about 3 s longer.

**What is left.** A peer that has not caught up since its start knows of no copies, and exits with a warning.
In one run that was not replayed, an answer was still flagged a minute after the last exit, while successors copied at 200 kbit/s. It had its post.

**Tests.** `TestACutDoesNotEndAWaitWithLastCopies`, `TestHoldersThatAreStoppedDuringACutWaitForItsEnd` and `TestAPeerThatIsCutOffWithNoLastCopyStopsAtOnce`.

`TestKnownBugTheLastHoldersDoNotStopAfterMostMembersHaveCrashed` shows what the wait costs.

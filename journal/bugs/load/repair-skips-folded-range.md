# Repair skipped a folded range

**Found by** a model-run reading of the code. An independent, model-run test of the core showed it on real processes.

**How it showed.** A replica stored a post in a folded range, and restarted before anyone had polled it. None of the six other holders ever copied the post, though each told readers that it had all of that range.
Once two of its three replicas had crashed, 3 to 13% of whole answers lacked a saved post or showed a deleted one.

**Cause.** A holder with a whole lease leaves handed-over ranges out of its comparisons, or it would fetch again what it has drained. That rule is older than folding, after which the home saves such a range's posts and keeps them.
A false home's hand-over had the same effect on a child. And any range was left out on a lease that was older than the partner's lost log, so a post saved just before a split was lacking until its own replicas drained it.

**Fix.** Only a range that has gone to one child is left out, and only by the shard whose position it is. It also takes a lease from after the comparison began.
The holder waits one renewal for that, and fetches the range if the other partners cannot give it.

**Cost.** A returner's old copy of a hot minute is fetched and drained once more. A home takes at most a few thousand posts in one.
So is its copy of any range if a lease needs that returner, after a wait of 4 s.

**Test.** `TestRepairSkipsNoRangeThatAShardAnswersFor` and `TestRepairSkipsNoHandedOverRangeBeforeALeaseVouchesForIt`.

# Repair skipped a folded range

**Found by** a model-run reading of the code, and then shown in virtual time.

**How it showed.** A replica stored a post in a folded range, and restarted before anyone had polled it. None of the six other holders ever copied the post, though each told readers that it had all of that range.

**Cause.** A holder with a whole lease leaves handed-over ranges out of its comparisons, or it would fetch again what it has drained. That rule is older than folding, after which the home saves such a range's posts and keeps them.
A false home's hand-over had the same effect on a child.

**Fix.** Only a range that has gone to one child is left out, and only by the shard whose position it is.

**Cost.** A returner's old copy of a hot minute is fetched and drained once more. A home takes at most a few thousand posts in one.

**Test.** `TestRepairSkipsNoRangeThatAShardAnswersFor`.

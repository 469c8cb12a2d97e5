# A blackout flags ranges that kept their majority

**Open.** **Found by** `murmur-lab run blackout` on 600 peers, seed 11.

**How it shows.** While a third of the peers were away, 57 to 75% of answers were flagged. In ranges that kept their majority, a third were. No answer was wrong.

**Cause.** Not traced for this run. Among 240 peers, the lost and the sleepers together [split the network](../../decisions/fences.md#why-a-lasting-blackout-among-240-flags-every-range), and [a split flags every range](a-split-flags-every-range.md).

No test shows it at this size.

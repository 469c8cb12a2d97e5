# A stall of 3 s left an online device's posts held

**Found by** an independent, model-run test of recorded histories.

**How it showed.** Sixteen identities had been purged on a laptop. Each then posted on a phone while three of twelve peers were paused for 3 s, and five to seven of the posts were held.

The cause, the fix and the tests are those of [the same on a slow link](../purges/online-post-held-for-an-old-purge.md).

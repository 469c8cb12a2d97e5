# A gateway refused the repeat of a post that it had taken

**Found by** an independent, model-run test of the fixes.

**How it showed.** While a caller's share was full, a repeat got a 429, and the post then appeared.

**Cause.** [The share](../writes/gateway-caller-starves-writes.md) was checked before anything asked whether the write was known.

**Fix.** A write passes if it or its request is under way, pending, or noted as made.

**What is left.** A saved delete of a post from elsewhere leaves no note, so its repeat must wait while the caller's share of deletes is full.

**Test.** `TestACallerWithAFullShareMayRepeatItsWrites`.

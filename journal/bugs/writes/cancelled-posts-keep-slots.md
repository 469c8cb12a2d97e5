# Cancelled posts kept their slots

**Found by** an independent, model-run test of the write path.

**How it showed.** After ten posts were made and cancelled offline, the next waited for the end of the period.

**Cause.** The device forgot that it had accepted them, but not that it had set their slots aside.

**Fix.** Any write that ends unsent gives its slot back. If a replica had its claim after all, the next write is told to take another.

**Test.** `TestCancelledPostsLeaveTheirSlots`.

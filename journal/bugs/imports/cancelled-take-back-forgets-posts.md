# A cancelled take-back gave its posts away

**Found by** an independent, model-run test of the fixes to writes.

**How it showed.** Taking back an import was cancelled. Taking back a second one then deleted the posts that both had.

**Cause.** The notes of shared posts were overwritten when the order began, and nothing restored them.

**Fix.** They are set aside with their values. The end of the purge makes that final, and a cancel restores those that no other running order covers.

**Test.** `TestACancelledTakeBackKeepsItsPosts`.

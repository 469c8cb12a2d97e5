# The cursor of a lagging reader's flagged page lay below the posts that it lacked

Found by an independent, model-run test of the fixes to searches.

**Cause.** A flagged first page fixed the walk's top at the reader's own time, so that later posts would stay out. The page had been flagged because that time was wrong.

**Fix.** The top stays open. So the page after a flagged first one can also have posts that were made in between.

**Test.** `TestAFlaggedFirstPageLeavesTheTopToTheNext`.

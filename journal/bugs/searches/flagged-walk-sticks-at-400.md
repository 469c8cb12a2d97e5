# Paging under a lasting flag stopped at 400 results once new posts had come

Found by an independent, model-run test of the page and the latest fixes.

**Cause.** A full cursor went on below its results only if a read from the top found something there. With [the top left open](../clocks/lagging-cursor-skips.md), new posts filled that read.

**Fix.** The page that fills the cursor moves it below them at once. **Test.** `TestAWalkInDoubtGoesOnAsFarAsItsCursorHasRoom`.

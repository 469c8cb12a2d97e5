# Paging through people stuck when profiles were long

**Found by** an independent, model-run test of answers.

**How it showed.** Among 1,000 people with long Japanese bios, every page after the first was empty and `partial`, on an idle network.

**Cause.** If the nearest profiles did not fit a page, a replica stopped ranking. A stretch that was begun must be ranked to its end, so the reader then needed all of its profiles in full, and ran out of time.

**Fix.** A read of such a stretch says `Fitting`, and the replica sends as many of the nearest as fit. The reader tells from the verified records' size that the page is cut, so no liar can claim it for a short one.
An earlier release's reader would take a cut page for a complete one, which is why the read must ask for it.

**Test.** `TestALaterPageOfLongProfilesFetchesOnlyTheNearest`. Before the fix, 819 records were sent for no result.

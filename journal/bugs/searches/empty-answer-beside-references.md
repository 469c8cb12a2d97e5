# An answer was empty and whole, though its pages referred to posts

**Found by** `TestAThrottledPhoneGetsWholeAnswers`, which failed on nine seeds of ten once pages [gave the whole sums of ties](../cuts/short-references-hide-ties.md).

**How it showed.** A phone at 64 kbit/s searched for 25 posts that were a few seconds old. It got no result and no flag. The posts were not yet due, so no promise was broken.

**Cause.** The references came, and the records were slower than the read's patience. References to posts that are not due are excused, so a page of nothing else counted as progress. The longer pages only made that likely.

**Fix.** A page with no result is progress only if its quorum refers to nothing that is lacking. The read now waits for the records, and is flagged if they do not come.

**What failed.** We first blamed the bytes, and left the sums out of first pages (a57ff733), and then all but two. The test still failed on half of the runs or more. Sums of half the length hid the fault in 15 runs of 16.

**Cost.** Where only new posts match and no sender delivers, a search takes its full time.

**Test.** That one, unchanged: 20 of 20 runs pass.

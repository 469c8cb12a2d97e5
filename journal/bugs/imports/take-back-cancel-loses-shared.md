# Cancelling the first of two take-backs did not save the posts that they share

Found by an independent, model-run test of the page and the latest fixes.

**How it showed.** Two imports shared 200 posts. Offline, both were taken back and the first order was cancelled. Its import was listed whole again, yet the second order deleted all 200.

**Cause.** The second order's posts were fixed when it was made, while the first import's notes were set aside. The cancel restored those notes, but nothing looked at the second order again.

**Fix.** The update that stores a cancel also settles the notes of the author's other running take-backs, so a crash cannot come between the two.

**Cost.** Those take-backs start their pass anew. The deletes that they have begun, eight at a time, go on, as after any cancel.

**Test.** `TestCancellingTheFirstOfTwoTakeBacksKeepsWhatTheyShare`.

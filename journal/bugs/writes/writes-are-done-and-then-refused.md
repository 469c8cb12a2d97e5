# A swamped replica did writes, and then paid to refuse them

**Found by** tracing why `TestSmallRepliesCannotStarveANeighboursRepair` counted six repairs for seven in a fifth of its runs under the race detector.

**How it showed.** About 5,000 of the test's writes ended as `ErrBusy`, though a refused writer should hear nothing. Repairs came every 1.2 s, so the seventh was served only by luck.

**Cause.** Writes that come together are all let in before the first is answered. Those whose acknowledgement then found no credit were told that the peer was busy, which costs about as much.

**Fix.** Such an acknowledgement is kept, and goes when the writer asks again.

**Cost.** That writer learns of the shortage only from other answers.

**Test.** `TestNoUploadIsSpentOnRefusingWritesThatCameTogether`.

# Two sides of a cut went on where tables differ

**Found by** the project's own documents, as one failure in 1,200 random stories, and then by an earlier model-run check on the real overlay.

**How it showed.** 540 members shrank to 460, and one cut along the ring left three replicas whole and unbroken while three others could save for their range.

**Cause.** 72% and 40% exclude each other only among nearly the same electors. At 512 members a table jumped from 512 to 90, and both kinds lasted side by side.
A split peer could save, and a whole one at any distance from the range.

**Fix.**

1. Past 512 members a table keeps 512, until 4√N is more.
2. From 435 members on, a re-formed set saves only through peers that are whole and within 24 mean gaps of the range. Voters pass that state on, it is kept on disk,
   and it ends after a day of running. It travels as hours left, rounded down, so that passing it on never prolongs it.

The second rule only refuses. It replaces a finer one that weighed the halves of a split peer's table.

**This is a margin, not a proof.** Two shares of 72% around one place meet unless one table is 2.5 times the other, and sizing keeps them within about 1.5. Baselines also drift, and a census is a sample.
The only small exact rule is that a large network never saves for a re-formed set. At full size three of some set are lost daily, and its writes would wait for a day.

**Cost.** In a split of a large network, and where over 24 neighbours in a row are lost, posts that need a re-formed set stay pending. Tables grow between 512 and 16,384 members, at most from 90 to 512.

**Tests.** `TestOneCutAmongTablesOfBothKindsLeavesNoRivalUnnoticed` in `internal/overlay`. In `internal/standing`, `TestASplitPeerWithASparseTableSavesForNoReformedSet`, which replaces a test
that demanded the unsafe behaviour, and those in `large_test.go`.

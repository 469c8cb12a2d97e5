# Two sides of a cut went on where tables differ

**Found by** the project's own documents, as one failure in 1,200 random stories, and then by an earlier model-run check on the real overlay.

**How it showed.** 540 members shrank to 460, and one cut along the ring left three replicas whole and unbroken while three others could save for their range.

**Cause.** 72% and 40% exclude each other only among nearly the same electors. At 512 members a table jumped from 512 to 90, and both kinds lasted side by side.
A split peer could save, and a whole one at any distance from the range.

**Fix.**

1. Past 512 members a table keeps 512, until 4√N is more.
2. From 435 members on, a re-formed set saves nothing, unless it passes over three banned peers. Voters pass that state on, it is kept on disk,
   and it ends after a day of running. It travels as hours left, rounded down, so that passing it on never prolongs it.

The second rule only refuses, and is exact: no side saves without a majority of the old set. The first keeps a table from holding part of the ring in a network that others take for small.

**The milder rule that was tried first** let a re-formed set save through peers that were whole and within 24 mean gaps of the range. Two shares of 72% around one place meet unless one table is 2.5 times
the other, and sizing keeps them within about 1.5. That is a margin and not a proof, and it was to stay only if 5,000 new stories and a cut on 512 real processes gave no wrong answer.
One of 1,800 stories gave one, but its cause lay [in the roll call](roll-call-misses-next-members.md). Once that was fixed, the milder rule was put back and run on new seeds:

    go test ./internal/standing -run AnySequence/sparse -times 600 -first 300000

Five of those 3,600 gave a wrong answer: 302339, 302581, 302681, 302830 and 303457. The shortest is 302681. An arc of 44 among 91 peers is cut off, and ten peers join. Then a peer is whole and has no mark,
while three beyond the cut are whole too, and may save without it. All five pass with the strict rule, so that stays, and they are now among the seeds that always run.
More seeds, or the cut on 512 real processes, could not have changed that, and were not run.

**Cost.** In a large network, a post with a term in a range that has lost three replicas at once stays pending until enough return, or for a day. At full size that happens to some range daily.
In a split, so does every post that needs a re-formed set. Tables grow between 512 and 16,384 members, at most from 90 to 512.

**Tests.** `TestOneCutAmongTablesOfBothKindsLeavesNoRivalUnnoticed` in `internal/overlay`. In `internal/standing`, `TestASplitPeerWithASparseTableSavesForNoReformedSet`, which replaces a test
that demanded the unsafe behaviour, and those in `large_test.go`.

**Expected to fail,** for what is left: `TestKnownBugThreeLostReplicasStopAWordsWritesInALargeNetwork`.

# A backlog drains four writes at a time

Still open. **Found by** an independent, model-run test of recorded runs.

**How it shows.** With round trips of 320 ms, 220 of 400 posts are pending a minute after a cut has healed, in an idle network.

**Cause.** A write that has failed once takes one of four places for each round, and those do not widen when rounds succeed.

**Fix.** None was tried. Those places are also what keeps a backlog from swamping [busy replicas](bug-backlog-outlasts-faults.md).

**Expected to fail.** `TestKnownBugABacklogDrainsFourWritesAtATime`.

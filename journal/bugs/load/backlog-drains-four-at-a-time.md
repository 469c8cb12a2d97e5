# A backlog drained four writes at a time

**Found by** an independent, model-run test of recorded runs.

**How it showed.** With round trips of 320 ms, 220 of 400 posts were pending a minute after a cut had healed, in an idle network.

**Cause.** A write that had failed once took one of four places for each round, and those did not widen when rounds succeeded.
Writes that one dead range held up also sat on all four, so any other retry waited behind the whole backlog.

**Fix.** The places are a window, which widens by one with each success while there is upload to spare, and halves with each round that runs out of time.
A retry first waits among those that the same replica has held up. That is what now [spares busy replicas](backlog-outlasts-faults.md).

**Cost.** When a second fault follows a drain, up to 128 retries can fail at once before the window has narrowed.

**Tests.** `TestADevicesBacklogDrainsWithinAMinuteOnASlowPath` and `TestARetryDoesNotWaitBehindABacklogAtOtherReplicas`.

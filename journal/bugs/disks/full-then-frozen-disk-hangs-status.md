# A full disk that stalled hung the status

**Found by** an independent, model-run test of the operator's tools and the disk.

**How it showed.** Fifteen seconds after a full file system was frozen, the status, the metrics and a new post each got no reply.

**Cause.** `Full` took the turn of the updates and wrote the reserve, on the goroutine of the status. `Stalled` timed only commits, and on a full disk the wait comes before those.

**Fix.** `Stalled` times the holding of the turn. One look for room runs at a time, in the background, and `Full` waits for its first 0.1 s at most. `Check` does not queue behind a stalled turn.

**Rejected.** Never waiting for the look. The first status after room was made would still say `disk_full`, however much later it came.

**Test.** `TestAFullDiskThatFreezesIsCalledFullAndStalled`.

# A clock that jumped ended a voter's promise

**Found by** the project's own documents.

**How it showed.** A voter that has seated a peer does not oust it for 18 s, since the peer may be whole on that vote. If most voters' clocks jumped forward during a
bridged cut, they ousted it at once, and two sides could go on unflagged.

**Cause.** The promise ran on the lease clock, which takes a forward jump for a suspend.

**Fix.** It runs on [running time](../cuts/weekend-sleep-starts-over.md), as does the wait of a member that was just seated. Two waits of the lease had the same fault: the 2.5 s after a restart,
and the wait for a peer's own last report to expire. They are compared with the times of polls, so they stay on the lease clock, and `State.Jumped` puts them off by any jump.

**Cost.** A sleeper keeps a promise for up to 18 s after it wakes.

**Tests.** `TestAClockThatJumpsEndsNoPromise`, `TestAClockThatJumpsEndsNoWaitAfterARestart`.

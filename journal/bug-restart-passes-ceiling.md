# A quick restart passed the upload ceiling

Fixed for a stop, but not for a crash. **Found by** the project's own documents.

**How it showed.** Ten seconds that spanned a restart held 1,185 kbit/s.

**Cause.** The ceiling's count, and the credit that a peer's own searches may borrow, started afresh.

**Fix.** A peer that stops writes the count to its store, and the next process takes it over, aged by the time between.

**Cost.** One more small update at a stop. A peer that was at its ceiling stays there after a restart, for 10 s at most.

**What is left.** A crash leaves no count. The old process may have spent the whole 10 s in its last five, so without one the new process would have to be silent for several seconds after every crash,
and its searches could not answer. A count that is exact at any moment takes a write to disk before datagrams leave, so a slow disk would hold up answers. Neither was built.

**Tests.** `TestTheCeilingSpansARestart` and `TestWhatAPeerSentBeforeAStopCountsForTenSeconds`.

**Expected to fail,** for what is left: `TestKnownBugAQuickRestartAfterACrashPassesTheCeiling`.

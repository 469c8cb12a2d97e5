# A quick restart passed the upload ceiling

**Found by** the project's own documents.

**How it showed.** Ten seconds that spanned a restart held 1,185 kbit/s.

**Cause.** The ceiling's count, and the credit that a peer's own searches may borrow, started afresh.

**Fix.** A peer that stops writes the count to its store, and the next process takes it over, aged by the time between.

**Cost.** One more small update at a stop. A peer that was at its ceiling stays there after a restart, for 10 s at most.

**Tests.** `TestTheCeilingSpansARestart` and `TestWhatAPeerSentBeforeAStopCountsForTenSeconds`.

## After a crash

**A wrong guess.** This was first left open. The old process may have spent the whole 10 s in its last five, so without its count the new one would have to be silent for seconds. And a count that is exact at any moment
seemed to need a sync before datagrams leave. It needs neither. The system's cache outlasts a process, and whatever loses the cache, a reboot, takes longer than 10 s. The ceiling also lies 100 ms of the budget below the promise, so the count may lag by that much.

**Fix.** After each 50 ms of the budget, 5 kB by default, a goroutine overwrites the file `sent`, with no sync. A start takes the later of that count and the store's. The store cannot do this job, since it syncs every update.

A real client under a load of searches, killed after 5 s and started again at once, sent 1,430 and 1,435 kbit/s over 10 s before, and 958 and 966 now, by its own metrics.

**Cost.** At a full upload, twenty writes a second of under 600 bytes to the system's cache. None if no budget is in force.

**Left.** No datagram waits for the file, so a crash while the disk is stalled, or too full to make the file, loses the count as before.

**Tests.** `TestWhatAPeerSentBeforeACrashCountsForTenSeconds`, and the crash in `TestTheCeilingSpansARestart`.

## After a fast clock

**Found by** a tester, by reading, and then on a real peer. It ran once with a clock an hour fast, and was stopped. With a right clock and a kill every second it then sent 1,141 kbit/s over 10 s.

**Cause.** The stop's count was dated ahead, so it passed for later than every crash's.

**Fix.** A start takes the count that is dated nearest to its own time. `TestACountByAFastClockHidesNoLaterOne`

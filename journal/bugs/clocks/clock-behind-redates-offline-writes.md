Replaced by [ordering purges and posts by numbers](../../replaced/purges-by-numbers.md).

# A clock that fell behind made an old purge delete later posts

**Found by** an independent, model-run test of the fixes to writes.

**How it showed.** A device took a purge offline with a right clock, and started again an hour slow. The purge deleted three posts that another device had saved since. An offline profile and post likewise came back after `leave`.

**Cause.** [The fix for slow clocks](../purges/slow-clock-leave-keeps-posts.md) assumed that a wall clock runs on across a restart. One that was set back, or stood still, made the write look as if it had just been accepted.

**Fix.** A moment of an earlier run has an earliest and a latest date. The clock was right, or as wrong as it is now; a guess is dropped if it lies before [the last confirmed time](../purges/old-purge-drops-new-post.md) or after this start. A purge and a profile take the earliest, which is never later than the clock showed, unless the last confirmed time is. A post takes the latest.
A purge also reached as far as its peer's own posts that were dated ahead, and so took other devices' later ones. It now cancels those instead.

**Rejected.** Keeping the clock's reading only when it has gone back. A clock that stood still looks exactly like a slow one that ran on.

**Cost.** After two offline starts with a slow clock, a purge spares what other devices posted since this one was last online, and a profile loses to one that was saved since.

**What is left.** A clock that was wrong at the write and right at the next start leaves no trace, if its reading lies between the last confirmed time and that start. On Linux and macOS a moment now also holds the system's uptime, which shows that if only the program has restarted (`TestAMomentIsDatedThoughTheClockWasPutRightBeforeARestart`).
It only moves the earliest date back and the latest on, since it misses a stop of a virtual machine. After a reboot nothing on the device can tell that clock from a right one.

**Why no rule fixes it.** Take a phone that reads 12:05 at a purge, and a post that a laptop saves at 12:01. If the phone was right, the post must go. If it was five minutes fast, the post must stay. After the reboot both leave the same disk, clock and network.
Going back to the last confirmed time spares the post in both, and so makes the far commoner right clock leave posts up under a `saved` purge. Asking the member would stop every such purge whose clock was right, which `TestAClockThatFallsBehindMovesNoPurgeOn` and `TestASlowClockSparesNothing` forbid.
Noting how long the peer ran after the purge would bound the error by the time for which it was off, and so help only a quick reboot. These were reasoned, not built.

**Test.** `TestAClockThatFallsBehindMovesNoPurgeOn`, `TestAClockThatIsSetBackUndoesNoLeaving` and `TestAPurgeReachesNoFurtherForAPostThatWasDatedAhead`.

**Expected to fail,** for what is left: `TestKnownBugAPurgeByAClockThatWasPutRightTakesALaterPost`.

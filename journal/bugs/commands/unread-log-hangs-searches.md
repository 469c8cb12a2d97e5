# A log that nobody read hung every search

**Found by** an independent, model-run test of recorded runs.

**How it showed.** A peer's terminal was held with Ctrl-S, or its standard error was a full pipe. After its next nap, searches and `status` never answered.

**Cause.** Lines were written as they were logged, some under locks that searches need.

**Fix.** `murmur node` queues its lines, and drops them when 1,024 wait. Its exit waits up to 2 s for them. The first version waited for good, as a test of the fix showed. A program that embeds a peer brings its own handler, and `Config.Log` says that it must not block.

**Left.** The error of a start that fails is printed as by any command, and waits for its reader.

**Rejected.** Moving the calls out of the locks: whichever goroutine logged would still stop.

**Test.** `TestALogThatNobodyReadsHoldsUpNoWriter` tests the queue. The script that showed the bug failed before, and passes with a terminal and with a pipe.

# A resting live search spun on a whole core for good, and missed posts

**Found by** a tester, in a recorded run of ten streams under random follows, mutes and edits. It spun in 5 of 6 runs of over three minutes.

**How it showed.** A stream gave 150 posts and was left alone. Five minutes later its peer used 90% of a core, and stayed so. Its pass never ended, so a timeline did not give the posts of somebody followed since, and said nothing of that.

**Cause.** `nextPass` said "now" by returning its own reading of the clock, and `needsHead` compared that with an earlier reading. So a pass that was under way was always due some nanoseconds later: the stream slept for those, and asked again. It took a pass of more than one turn. Virtual time stands still between two readings, so no test and no run of the lab could see it.

**Fix.** `untilPass` takes the caller's reading and returns a duration, so "due" is zero and no time to compare. Its four callers go by it.

The blind spot was the larger fault. The tests' runtime can now [move the clock at every reading](../../../docs/verify/lab-clock.md#tests-that-replay), and ends a test that reads it five million times without a pause. CI runs the tests of streams and idle peers a second time so, for two minutes of one core. They found no second spin.

**Not chosen.** Moving the clock in all tests would have given each another course, and the tests of open bugs are pinned to their seeds.

**Cost.** None in the product.

**Tests.** `TestARestingStreamFinishesALongPassThoughItsClockMovesAtEveryReading` rested for 2 ns. Under the moving clock, `TestARestingStreamOfManyPostsGoesOnRestingAndTakesInAFollow` died of `a goroutine spins on the clock`, with `nextPass` on its stack.

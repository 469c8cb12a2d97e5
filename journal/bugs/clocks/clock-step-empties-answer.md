# A clock that was set back during a search gave an empty answer with no flag

Found by an independent, model-run check of a record against every promise.

**How it showed.** A reader's clock was 120 s fast and was put right during a search, on a link that lost the long packets. The answer had none of 30 saved posts, and was whole.

**Cause.** A read kept the network's time as an offset from the reader's wall clock. After the step it took the last two minutes for not yet due, and so excused references to posts that it never got.
The same time decided whether one relay's page proves itself.

**Fix.** A read keeps the network's time as of its start, and adds monotonic time. No other code derives the network's time from the wall clock.

**Test.** `TestAClockThatIsSetBackDuringAReadExcusesNoPost`.

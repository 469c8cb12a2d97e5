# A day away was not remembered if the date lagged

**Found by** `TestOneThatOnceWasOnASideOfThreeCannotPlantAPostPastTheRate`, which failed in about one run of ten.

**How it showed.** A peer left a second time, and came back with a post that no gate had admitted. A replica took it on signatures from the first absence.

**Cause.** A departed member's seat is forgotten after a day of running time, and the absence was noted then only if the date had moved on by 23 hours. Otherwise the replica kept its memory of the absence before, or none.
In the test a census read its clocks just as the day was skipped. A clock that is set back by over an hour does the same. With no memory, a returning holder's saved posts are refused.

**Fix.** Either clock's day counts.

**Test.** `TestADayAwayIsRememberedThoughTheDateIsSetBack`.

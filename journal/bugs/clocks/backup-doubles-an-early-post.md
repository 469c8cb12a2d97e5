# A restored backup asked to date anew a post that was out already

**Found by** a tester, by reading. It was a regression of [the hold for a slow clock](slow-clock-dates-a-post-early.md).

**How it showed.** A phone was backed up with an offline post, and then saved it. The backup was restored with a clock that was 30 s slow. The post stayed held as `clock`, and a confirm would have made a second one.

**Cause.** Finding the post on the network ended only the holds for a copy and for a loss.

**Fix.** It ends that for the date too, and the date is not checked again. A confirm of a copy makes no new post until a sure look has missed the first.

**Cost.** A member who confirms such a copy offline is asked once more, about its date.

**Test.** `TestARestoredBackupDoesNotDoubleAPostThatItDatesEarly`.

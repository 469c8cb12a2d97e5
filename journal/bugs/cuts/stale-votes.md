# One relay passed stale votes for fresh

**Found by** the project's own documents, and then shown in virtual time.

**How it showed.** A relay kept true votes, and served them as new. A reader whose clock was 0.95 s slow, or had stood still for 2.5 s, got a whole answer that lacked a post saved 10 s before.

**Cause.** Only the votes' date bounds a relay's lie, and 9.5 s leave half a second for clocks. But a peer keeps its own time while that is within a second of the median, so a reader and a holder could differ by two.
A reader also lets its contacts be 3 s ahead.

**Fix.** A holder dates its vote by the earlier of its time and the median. A reader judges it by the latest of its time, the median, and what most of this lookup's contacts show.

**Not taken.** The latest of any one contact's. Votes are 3 s old when they are cast, so one liar or one fast clock would often make them too old.

**Cost.** None where clocks agree.

**What is left.** A hostile relay and one of two contacts can still deceive a reader whose clocks have just stood still, by up to 3 s.

**Test.** `TestARelayPassesNoStaleVotesToAReaderWhoseClockLags` and `TestAHoldersFastClockMakesItsVoteNoFresher`.

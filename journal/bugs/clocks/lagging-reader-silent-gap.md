# A reader whose time lagged called an empty answer whole

Found by an independent, model-run test of real peers.

**How it showed.** A client's clocks stopped for 25 s, as in a suspended virtual machine. Its first searches gave no results and no flag for posts that were saved 13 s before.

**Cause.** Pages with those posts were dropped as dated in the future. The pages of references made a quorum, and a reference to a post that is not yet due is excused, with no upper bound.
Everything else that rests on "not yet due" had the same fault: pages that prove themselves, and lanes that are read only up to the present.

**Fix.** A read carries the reader's time, and a replica or relay flags its page if that is over 3 s behind. No page then proves itself. One or two liars who say so are outvoted like any doubters.
For replicas of the last release, a reference from the future is no longer excused.

**Rejected.** Judging by references alone misses a hot term, whose lanes are never asked for what lies after the reader's present.

**Cost.** Ten bytes a read. Such a reader's answers are flagged until it has the network's time again.

**Tests.** `TestAReaderWhoseTimeLagsDeniesNoPost`, `TestAReferenceFromTheFutureIsNotExcused` and `TestNoPageProvesItselfToAReaderWhoseTimeLags`.

# A loss that most peers have accepted can stay flagged

**Open.** **Found by** a review of [dated gaps](../../decisions/dated-gaps.md).

**How it shows.** The operators of 8 of 13 peers run `murmur accept-loss`. Only two of those hold the lost range, and its answers stay `partial`. They are whole once all have run it.

**Cause.** An acceptance is its own peer's, and a holder takes a later state of a mark only from three other holders. Fewer would let two liars end a flag.

**Not tried.** Counting the acceptances of members that do not hold the range.

**Test.** `TestKnownBugALossThatMostPeersAcceptStaysFlagged`.

# An acceptance covered a later loss

**Found by** a tester, who was trying to break [the keeping of that word on disk](restart-undoes-an-acceptance.md). The flaw was older, but a restart used to end it.

**How it showed.** Seven of twelve are split, and their operator runs `accept-loss`, which can have no effect yet. The cut moves, and the other side saves posts minutes later. Their holders die, and the cut heals.
Answers then lacked those posts without `partial`, and named the gap as accepted. Nobody had been asked about it.

**Cause.** The word covers the waits that had begun by then, and a wait is dated by its first break. Later breaks do not move that date, or nightly ones would wait for ever. So every later loss passed for the old one.

**Fix.** Others can save without a member only if it has a break, or has evicted three neighbours that its voters still hear from. Either now voids the word, on disk too. Marks that are already accepted stay so.

**Not taken.** Comparing the gap's date with the word's. From 435 members on that date moves with the present, so no loss could be accepted there.

**Cost.** An operator whose peer has a break before the word takes effect must give it again. Status goes on naming the problem.

**Test.** `TestAnAcceptanceDoesNotCoverWhatALaterCutLoses`, with a restart and without.

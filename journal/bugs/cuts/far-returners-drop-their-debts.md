# A second loss can end with the first one inside it

**Open.** **Found by** reading. It has never been seen in a run.

**How it would show.** A range is in doubt, and then loses all its holders too. They return once 24 members stand between them and the range. Both gaps end, and whole answers lack the first loss's posts.

**Cause.** Stand-ins learn of the first loss only from the returners' debts. A member that far from a range has dropped its debts there.

**Not tried.** Keeping debts for ranges that a member no longer reports on. `TestTheEndOfALaterLossLeavesAnEarlierDoubt` covers nearer returners, and no test shows this case.

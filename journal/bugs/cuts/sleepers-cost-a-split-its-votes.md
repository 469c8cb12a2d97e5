# Sleepers that woke into a narrow split cost it their votes

**Found by** the lab's fault schedule 118, which ended with "write did not resume".

**How it showed.** Seven of 16 members were left, which is enough for a split. All seven were still `cut off` half an hour later, and no write was saved.

**Cause.** Two of the seven woke from a nap just as others restarted. For that moment their own baselines gave no level, while three voters were still `split`,
so they gave those baselines up and borrowed. That cannot be undone before the network is whole, and a borrower counts for less. One survivor had yet to drop two earlier
losses, so without the two it was unbacked, and without it the rest fell under 40%. The rule against borrowing from a split on the same baseline did not apply, since the voters had struck some of the dead.

**Fix.** A member that most voters still count keeps its baseline for a term before it borrows a split. In that time every voter has taken a new census. This only withholds a level, so the model needs no change.

**Cost.** Such a sleeper whose baseline really is of no use stays `cut off` for 18 s longer.

**Not cured.** A side that needs its sleepers' votes, and stays too small for over a term after they wake, can still lose them.

**Test.** `TestSleepersThatWakeIntoANarrowSplitKeepTheirBaseline`.

# One returning peer's old table flagged every range

**Found by** an independent, model-run test of restores. It came with [believing one namer](roll-call-misses-newcomers.md).

**How it showed.** Of twelve peers one was off while another was retired. Much later the rest split, two died, and the first came back at the heal. All 30 words stayed flagged, where 1 to 4 had been.

**Cause.** With two unheard, a roll call takes one member's word for a third. The returning peer still had the retired one in its table, and dated its leaving from its own return.

**Fix.** One peer's word is needed only where it is the last member of a side, and names those who were with it there. So each seat has the last time at which the peer may have been on a side with that member:
a level, a census that found three on its side, a vote for the member, or its entering the table. After a restart that is the time at which the baseline was saved.
An answer marks the absentees for whom that time lies before the break. Those still count if they are the caller's own or two name them, but not on one word.

**Rejected.**

| Rule | Why not |
|---|---|
| Leave out one whom the caller had dropped before the break | It may have come back on the other side. |
| Take no lone word from a peer that has restarted or been enrolled anew | A side's last member may have restarted after the heal. |
| Give such an absentee the old date outright | The caller's own absentees and those that two name would be lost too, and the break's date can be a fellow's later one. |

**Wrong guess.** That the fix had failed for a restart, since the test still saw a flag after 80 s. The peer had held the range for a moment, while it knew only one side, and a restart counts there for two minutes.

**Cost.** An added field in roll calls and one in the saved baseline. Peers of earlier versions mark nothing, and are believed as before.

**Left.** A returning peer that gets a level before it hears of the retired one's eviction is believed as before. So is a baseline that an earlier version saved.

**Tests.** `TestAReturningPeersOldTableFlagsNoRangeThatItDoesNotHold`, those in `internal/standing/stale_test.go`, three cases of `TestWhichRollCallsEndABreak`, `TestALaterAnswerTakesBackNoWord`, and `model/dates.pml`.

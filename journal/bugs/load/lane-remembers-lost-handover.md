# A lane remembered a hand-over that its home had lost

**Found by** a model-run reading of [an earlier fix](recheck-mends-into-lost-lane.md).

**How it showed.** Eleven minutes after a home had lost its lanes, a lane's replica still told a recheck that its post was stored. No reader was led there.

**Cause.** Rechecks leave it to a lane to confirm the way from its home, and the lane kept that for good.

**Fix.** A confirmation counts for ten minutes, so the looks after an hour and a day find the post lacking, and write it again from the home.

**Cost.** One question to the home from each of a lane's replicas in ten minutes, while it is looked at.

**Test.** `TestALaneComesToNoticeThatItsHomeHasLostIt` fails without the fix. It checks the lane's answer, and not the mend that follows.

# Departures cost a split side its majority for good

Not fixed.

**Found by** reasoning about [blackouts](../../decisions/blackouts.md#keeping-the-majority).

**Cause.** A split side seats and drops nobody, so newcomers do not make up for those who leave.

**Why it may not drop them.** Those who leave may only have gone beyond the cut, where they make a majority with the lost. `TestThoseWhoLeaveASplitSideCanBeWholeWithTheLost` plays that: a day later the far side is whole, and the rest have heard only silence.

**What failed.** In `model/standing.pml` we let a split peer seat newcomers by a bare majority. That held among honest peers, at three sets of weights with one crowd.
With 11% that vote on both sides of an even cut, it fails, since each side can seat a crowd and become whole. Today's rules bear those 11%.

**Test.** `TestKnownBugDeparturesCostASplitSideItsMajorityForGood`.

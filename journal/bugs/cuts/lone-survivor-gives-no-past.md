# A lone survivor's past never reached the new replicas

**Found by** [the story of naps and deaths](../../decisions/fences.md#replicas-that-slept-through-the-loss), with eight deaths among ten neighbours and no new standby's copy.

**How it showed.** All five replicas of a re-formed set had leases, and all the dead were fenced. One wrote, and four stayed `catching-up` for good.

**Cause.** Only the one had the range's past, and a replica with none saves nothing. Its view had passed through two sets that no other's had, so the rest left its report out as hearsay.
They would have believed it after 40 s without a lease. But four replicas of a re-formed set renew each other's, so they were never stuck.

**Fix.** Where nobody that it believes has a past, a replica takes that of a lone member, if two know each peer in its sets. A liar gains nothing: it could already claim a past with no sets.

**The other half.** Two liars could second each other's invented set, and nobody can fence peers that do not exist. So where a past is to be had without them, a stranger now needs three members' word.
Two honest members whose strangers are true are then as if silent, and keep their sets to themselves. Their votes still count towards a fence, as one such member's always did.

Of 36 seeds, 7 left a range stuck. Three of those now recover within 30 s. In the others that we read, no replica had a past.

**What is left.** A lone survivor that lists strangers is still ignored. To believe it would let one liar stop a range whose holders only nap.

**Test.** `TestNewReplicasTakeThePastOfALoneSurvivor`, `TestAReformedSetTakesOnStrangersOnlyFromThree` and `TestTwoStandbysCannotStopAFencedRange`.
Two liars are still believed where nobody else has a past: `TestKnownBugTwoVotersSecondEachOthersInventedSet`.

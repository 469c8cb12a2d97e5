Replaced by [sets of keys](../decisions/sets-of-keys.md), which have no copies and no notes.

# A publishing that crossed a withdrawal or an unmute put the keys back

Its fix has been replaced by [batches](copies-relist-unmuted-keys.md).

**Found by** an independent test.

**How it showed.** A phone added one key to a list of five while a laptop withdrew the list, or unmuted a key. Both were answered `saved`, and the laptop's keys stayed public, in 6 of 6 runs. Now in none.

**Cause.** A publishing copies a part with room into a new one. Its second read counted that copy, so no key seemed to have left.

**Fix.** A publishing reads the list between its posts and its deletes, and does not count its new parts. If keys are gone, it deletes its copies of them and ends with a 409. If they are still there, the other device's last read finds the copy: a withdrawal deletes it, and an unmute ends with a 409.
Since a copy can now be taken back, no change deletes a part on the strength of another change's copy. It posts those keys itself. So that repeats still come to an end, a change that the rate stops deletes the parts that it has copied whole.

**Failed attempts.** Letting an unmute go on until its key was gone. Two such changes each kept their own part and deleted the other's, which emptied the list.
Copying parts in the order of their size. At a rate of 2, each repeat copied the same parts again.

**Cost.** One more read for a change that both posts and deletes. Two crossing unmutes may both get a 409. A new change after one that the rate stopped may post one part twice, so it needs a rate of 2 to be sure of progress.

**What is left.** Two publishings that both cross a third device's withdrawal can take each other's copy for the list. A device of an earlier release still relies on another's copy. No test shows either. A list that was harmed heals with a new withdrawal or unmute.

**Test.** `TestAPublishingThatCrossesAWithdrawalListsNoKeyAgain` and `TestAPublishingThatCrossesAnUnmuteListsNoKeyAgain`. `TestUnmutesThatCrossLeaveTheOtherKeys` and `TestRepeatsPublishManyUnmutesWithinTheRate` showed the failed attempts.

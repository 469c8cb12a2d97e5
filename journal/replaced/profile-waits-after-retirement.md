Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# A change of a profile stays pending for a day after half of the members are retired

Open.

**Found by** the fix for [what a retired majority had saved](../bugs/cuts/retired-majority-posts-vanish.md), as one of its costs.

**How it shows.** Four of eight peers crash and are retired. Posts are saved again at once, and every change of a profile stays `pending` until the flags end.

**Cause.** A profile is saved only once one of its author's replicas is sure to lack no version. The retired may have saved one, whose fields the change must take in and whose names it must clear.

**Failed attempt.** A device did not wait if its secret had never been exported, since it then knows every version itself. That ended the wait, and lost a saved edit in 6 of 6 seeds: a copy of the device's folder had set the display name among members that were cut off, retired and then came back. With the wait, both edits last in all 6.

**Why no narrower rule helps.** Until the retired return, the device and its side see the same whether or not there is a copy, and whether or not the retired are dead. So a rule that asks whether only retired members are unheard has the same loss.

**Not chosen,** by reading. Answering `saved` while the write goes on out of sight. The other version's name could show in a whole answer after that reply, and the write could still be held.

**Tests.** `TestAnEditAfterARetirementKeepsOneThatTheRetiredSaved` fails with the attempt. Expected to fail: `TestKnownBugProfilesWaitForADayAfterHalfAreRetired`.

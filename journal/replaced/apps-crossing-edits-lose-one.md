Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# Of an app's two edits through two peers, one was lost

**Found by** the fix for [crossing edits](crossing-edits-lose-one.md), which left it.

**How it showed.** Both were `saved`, and the later won whole.

**Cause.** The peer that was shown the other version could not sign a third, and did nothing.

**Fix.** It answers 409 with `overtaken`, on which an app already prepares its edit again. If its own version has gone out and displaced the other, the peer remembers the fields that this undid, and puts them into the next edit that it prepares.

**Cost.** A write that gets this 409 may have shown.

**What is left.** An app that has been told `pending` has no request to answer. An edit that displaces a removal stands, since the app signs only what it has asked for.

**Failed attempt.** An app's edit that keeps the username took the version just above its base, so that any crossing removal would win. The removal then stood, but so did a change that was prepared before a saved edit and submitted after it: `TestAnAppsProfileThatWasOvertakenIsNotCalledSaved` failed. No order helps two pending edits, since neither signed record has both changes.
Expected to fail: `TestKnownBugAnAppsEditUndoesACrossingRemoval` and `TestKnownBugOfAnAppsTwoPendingEditsOneIsLost`.

**Test.** `TestAnAppsTwoEditsAtTheSameMomentBothLast`, over 18 timings.

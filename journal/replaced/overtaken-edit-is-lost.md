Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# Of two edits to different fields of a profile, one was lost in silence

**Found by** a model's reading of the project's own documents.

**How it showed.** A phone changed the bio offline, and the laptop then changed the username. When the phone came back its edit left the outbox as if saved, and the bio never showed.

**Cause.** An edit gave way to any later version, whichever fields that had changed.

**Fix.** The edit's task has the version on which it was made. If the later version still has one of the edit's fields as it was there, the edit is held as `profile`. Confirming puts it on top. A removal, or a later change of those fields, ends it.

**Faults of the first version.** `TestRepliesStayTrueOnThreeDevicesWithOutagesAndWrongClocks` found three, by random schedules. Only edits were held, so a pending removal or whole profile was still lost to a later edit.
A held change could not be cancelled, since any higher version was taken to have built on it. And a change by a right clock was dated early, and dropped, if the clock was fast after a restart.

**Not chosen.** Merging unasked. A version does not say whether it was an edit or a whole profile, nor whether a removal came before it, so an old edit could publish what a saved write had taken away.

**What is left.** An edit also gives way if another device had changed its field before it was made, unseen.

**Test.** `TestAnEditIsHeldIfALaterOneOfOtherFieldsOvertakesIt` and the others in `heldedits_test.go`. Edits that cross on their way have [an entry of their own](crossing-edits-lose-one.md).

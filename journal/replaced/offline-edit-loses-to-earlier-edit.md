Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# An offline edit was dropped, and an older value of its field won

**Found by** an independent, model-run test on real processes.

**How it showed.** The laptop saved a bio, the offline phone then set another, and the laptop then changed only the display name. The phone's edit left the outbox, neither made nor held.

**Cause.** A field in which a later version differed from the edit's base was taken to have been set after the edit. No version shows when its fields were set.

**Fix.** A pending change is held whenever a later version, other than a removal, has another value in one of its fields.

**What failed.** Giving way if the later version differs from the base in only one field. That passes this test, but by reading loses the edit if the last change sets a field to what it was.

**Cost.** A change is now also held if another device really did set the same field later. Its member must cancel it, or set that field again on this device.

**Test.** `TestAnEditIsHeldIfALaterOneMayHaveItsFieldFromAnEarlierOne`.

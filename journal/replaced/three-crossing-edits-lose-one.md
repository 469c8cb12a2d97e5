Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# Of three crossing edits, or with a second edit in an outage, a saved one was lost

**Found by** an independent, model-run test on real processes.

**How it showed.** Three devices changed three fields within 0.2 s, and the first was undone after its `saved`. So was another device's edit, if a phone lost its link while sending one and then made a second. A held edit was also `cancelled`, and then made by the device that it had crossed.

**Cause.** A device that displaced a version merged it, but did not answer for it when it was overtaken itself. A second edit built on the first before that had been shown what it displaced.

**Fix.** A version answers for all that it has displaced. It is always the device's own changes over those of every version that it has crossed. It is held if a later one lacks either kind, and an edit goes out only once the author's replicas have answered the device's version before. Cancelling a change that had gone out ends it with a 409.

**What failed.** In 30 seeded runs of 12 rounds, 17 lost an edit before. Answering for adopted fields only at the moment of the hold left 10, since a later version ended the hold. Merging each version as it came left one: a version does not name its base, so its stale field reads as a change. Its third version now takes that back. Then none of 300 runs did.

**Cost.** A second edit can wait one pause for the first. More crossing edits are held.

**What is left.** The merge still guesses each version's base, and what a device was shown is lost if it crashes at that moment. A removal among three crossing edits was not tested.

**Test.** `TestEachOfThreeDevicesEditsLastsOrIsHeld` and `TestAnEditThatIsCutOffOnItsWayIsHeldIfAnotherDeviceOvertakesIt`.

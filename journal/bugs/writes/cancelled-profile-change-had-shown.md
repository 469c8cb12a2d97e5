# A change of a profile that the public had seen was called `cancelled`

**Found by** a tester, in a recorded run.

**How it showed.** A phone's bio showed, lost to the laptop's, and was held. The phone sent another bio. While that was pending, the first was listed as cancellable, and its cancel got a 200.

**Cause.** A device remembers only the last change that went out with each field. Once a later one had set the field, the first looked as if it had never left. So did one that had gone out inside a later change.

**Fix.** It is too late to cancel a change once later ones have gone out with all of its fields. It has nothing left to make, and ends by itself. While it has a field left, that field's note still says whether it went out.

**What failed.** The cancel judged the change as it had been submitted, and the listing as it stood. A held change whose own fields were replaced, and that had lost one which it carried, was then listed as cancellable and refused for ever. `TestEditsAmongPurgesDeletesAndMutesEndAlikeWithNothingLost` found that. Both now go by the task as it stands.

**Not chosen.** A mark in the task that it once went out. A change that another has carried would need it too, written by the other's job.

**Cost.** A change that was replaced before it ever left gets a 409 too, for as long as its successor is pending.

**Test.** `TestAChangeThatHasShownIsNotCalledCancelledWhileItsSuccessorIsPending`.

Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# Of two edits at the same moment, one was lost

**Found by** a model's reading of the project's own documents.

**How it showed.** Two online devices changed different fields within two round trips. Both were told `saved`, and the later won whole. A removal could be undone in the same way.

**Cause.** Each had read the profile before the other's version arrived.

**Fix.** Their quorums share a replica, which already told the second writer what it had held. Whoever is so shown a version that it did not build on signs a third, one above the later, with the changes of both. If both are shown, they sign the same record. A removal wins over an edit that keeps the username.
A version that shows in the admission, before anything is sent, is simply built on.

An earlier edit is put on top only if none of its steps has failed since it read the profile. That proved [wrong](woken-edit-undoes-later-saved-edit.md), and such an edit is now held.
An edit that was sent and then met an outage or a restart used to give way in silence. It is now held, as an unsent one is.

**Not chosen.** Replicas that refuse a version whose base is not theirs. That needs a new field, and three writers can split five replicas so that none has a quorum.

**Cost.** One more write when edits cross. The wire is unchanged.

**What is left.** No peer can sign the third version for an app's key. A device that [missed the answer](unanswered-edit-wipes-saved-edit.md) did not sign it either.

**Test.** `TestOfTwoChangesAtTheSameMomentBothLastOrOneIsHeld`. `TestAnEditThatIsCutOffOnItsWayIsHeldIfAnotherDeviceOvertakesIt`.

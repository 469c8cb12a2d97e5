# An offline edit undid a saved rename

**Found by** the project's own documents and an earlier model-run check.

**How it showed.** A change of the bio on a phone that was offline brought back the old name, or a removed profile. An edit also published the fields of an earlier one that was cancelled. A model-run test then found that on a new device it erased the payload, and that 20 offline renames cost the square of their number.

**Cause.** An edit was signed once, with the other fields of whatever version the device knew at that moment, and each pending version went to the names of all the others.

**Fix.** The task notes which fields the edit keeps. Until it is sent, each attempt reads the profile, applies the unsent edits in order, and signs again with the same version, which the receipt has already given.
Only the last of several goes out, and the others end when it is saved. They can be cancelled until it is sent.

**What failed.** We first sent the edits one after another. That is simpler, but each still met the names that its forerunners had yet to clear: 24 renames took 6.7 MB, against 9.8 before.

**Cost.** An edit of an identity that may be elsewhere waits while its author's shard is `partial`. A whole profile does not.

**What is left.** Of two changes by devices that could not see each other's, the later wins whole. Merging them would need a version that no receipt has named. An edit that an earlier release left pending goes out whole.

**Test.** `TestAnOfflineEditChangesOnlyItsOwnFields`, `TestAnEditTakesNothingFromOneThatWasCancelled` and `TestOfflineRenamesCostInProportionToTheirNumber`.

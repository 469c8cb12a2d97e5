# The pending list showed the fields of a cancelled edit

**Found by** an independent, model-run test of the clients, from the code.

**How it showed.** A rename and a new bio were pending. After the rename was cancelled, the other edit was still listed with the new name. It went out with the old one.

**Cause.** The list showed the record as it was first signed, and an edit is signed anew only just before it goes.

**Fix.** An edit keeps the version that it was made on, and the list applies the pending ones to that, or to a newer one that the peer has seen.

**Test.** `TestThePendingListShowsNothingOfACancelledEdit`.

# The page calls a profile updated without its held fields

**Found by** an independent test of 38be699d, on real processes.

**How it showed.** A member saves a form with a new bio and reads "Your profile is updated". The old bio stays public. 4fead28f passes.

**Cause.** The dialog takes a held edit for the current profile, and sends only what differs from it.

**Fix.** The dialog passes over held edits, as the peer does. Nor does a held edit keep the line of a later, saved one at `pending`.

**Test.** `TestAHeldEditIsNotTakenForTheProfile`, in Chromium.

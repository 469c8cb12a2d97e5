Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# A held rename was confirmed and called saved, but never made

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A rename and then a new bio were held in a moved folder. Confirmed newest first, both said `saved`, and the old name stayed.

**Cause.** The second went out without the first, which then met a higher version and ended.

**Fix.** A confirmed change goes on top of the newest version that the peer has seen. One that a new edit overtakes [stays held](overtaken-edit-is-lost.md), and each is listed as it would go out.

**Test.** `TestHeldEditsAreMadeInWhicheverOrderTheyAreConfirmed`.

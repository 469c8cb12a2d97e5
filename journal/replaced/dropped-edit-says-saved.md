Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# An edit of a removed profile was called saved

**Found by** an independent, model-run test of the fixes to writes. It came with [the earlier write to a slow disk](../bugs/load/late-under-strain.md).

**How it showed.** A phone changed the bio of a profile that a laptop had removed, during a stall of 1.7 s. The reply was `saved`, and nothing was written.

**Cause.** A write is now kept halfway through its reply's wait, and a kept one is not refused. It ended with nothing to do, which the reply took for success.

**Fix.** The reply says that a new profile needs a username, as it does without the stall. A post's reply reads its receipt, so it did not have the fault.

**Test.** `TestAnEditOfARemovedProfileIsNeverCalledSaved`.

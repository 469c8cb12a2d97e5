# On a full disk a pending edit kept `leave` waiting

**Found by** an independent, model-run test of the fixes to writes.

**How it showed.** The posts and the profile went, but an earlier rename could neither end nor be cancelled, so the secret stayed.

**Cause.** The rename had moved on to the removal, and had to note that on disk. Only a write that began as a removal could use the reserve.

**Fix.** So can a pending profile that a removal has overtaken.

**Test.** `TestARemovalOnAFullDiskEndsThePendingVersionsToo`.

# An identity could be removed under a write

**Found by** an independent, model-run test of the write path.

**How it showed.** A profile's removal got 202, the identity's 200, and the write stayed pending for good.

**Cause.** A request had its signer for up to 2 s before it had a job, and the removal looked only for jobs.

**Fix.** A request holds its identity until its write is kept, and a removal gets 409 meanwhile. Requests wait for a removal to be decided, where they used to find the name gone and make a new `default`.

**Test.** `TestAnIdentityIsNotRemovedUnderARequest`.

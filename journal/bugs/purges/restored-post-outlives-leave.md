# A pending post whose delete was cancelled got past an earlier `leave`

**Found by** an independent, model-run test of the fixes to writes.

**How it showed.** A post was pending on an offline phone, and a laptop left. The phone deleted the post and cancelled that delete. Online again, it published the post.

**Cause.** The restored post took the time at which its delete had been accepted, so the purge's cutoff took it for a later post.

**Fix.** A delete that takes a pending post's place keeps that post's time, and gives it back.

**Test.** `TestAPostWhoseDeleteWasCancelledStillObeysAnEarlierPurge`.

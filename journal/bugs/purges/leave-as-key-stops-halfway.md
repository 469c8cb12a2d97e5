# `leave --as KEY` stopped before the secret

**Found by** an independent, model-run test of the fixes to writes.

**How it showed.** It deleted the posts and the profile, and then said that there was no such identity.

**Cause.** Every step took a key for a name, but the removal.

**Fix.** `leave` looks up the key's names and removes each, so that no second name keeps the secret either.

**Test.** `TestAMemberLeavesByKey`.

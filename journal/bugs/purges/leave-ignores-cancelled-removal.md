# `leave` erased the secret after its profile's removal was cancelled

**Found by** an independent, model-run test of cancels.

**How it showed.** The link dropped after the purge, and the member cancelled the pending removal. `leave` said that it had deleted the profile and erased the secret. The profile showed for good.

**Cause.** It took the end of the identity's pending writes for their being saved.

**Fix.** After a pending removal it waits until that has left the outbox, and then for a whole answer without the profile. If the profile shows, it stops and keeps the identity.

**Rejected.** Repeating the removal until a reply says `saved`. That would undo the member's cancel, and never end on a link that takes over 2 s.

**Cost.** If the identity has muted itself, `leave` cannot see the outcome of a pending removal, and must be run again.

**Test.** `TestLeavingKeepsTheSecretIfTheProfilesRemovalIsCancelled`.

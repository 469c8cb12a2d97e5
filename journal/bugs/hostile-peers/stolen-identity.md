# A stolen identity cannot be revoked

**Open.** **Found by** the project's own documents.

**How it shows.** Whoever has an identity's secret can post and delete as it for good, even after its owner has left.

**Cause.** An identity is one key, and nothing tells the thief's signatures from the owner's. [Recovery keys and subkeys](../../decisions/recovery-key.md) were weighed, and none was built.

**Test.** `TestKnownBugAThiefGoesOnPostingAsAnIdentityThatHasLeft`.

# A restored peer called a deleted post `saved`

Found by an independent, model-run test of the operator's tools.

**How it showed.** Post, back up, delete, restore. The receipt said `saved` while no search found the post.

**Cause.** A peer trusts its own receipts if no other device has the secret. A backup cannot know what the original did afterwards.

**Fix.** [A copy's identities count as shared](../../replaced/restore-forgets-export.md), so it asks the network.

**Test.** `TestARestoredPeerKnowsThatItsSecretsMayBeElsewhere`.

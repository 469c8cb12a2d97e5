# The original of a copied folder took itself for the only device

**Found by** an independent, model-run test of copied folders.

**How it showed.** After the copy had deleted a post, the original's receipt said `saved`. A post that was pending on the copy was published after the original's `leave`.

**Cause.** [Only the copy](../../replaced/restore-forgets-export.md) learns that its secrets are elsewhere. The original saved no cutoff, and did not check its receipts.

**Fix.** No peer can know that it is alone. Every purge of all saves a cutoff, and every receipt of a saved post is checked.

**Cost.** One read for each such receipt, which takes 2 s offline. Two more writes and a second listing for a purge. Among replicas of the last release, each of those writes takes a slot.

**What is left,** by reading: only a purge of a secret that is known to be shared waits 10 s for posts that are on their way. So one that a running copy is sending just then can stay. Offline, the original still answers the same post again from its receipt.

**Tests.** `TestTheOriginalOfACopiedFolderLearnsOfTheCopysDelete` and `TestThePurgeOfAnOriginalStopsAPostThatIsPendingOnItsCopy`.

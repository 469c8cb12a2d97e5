# After an upgrade from the first release, saved posts were unknown by id, unflagged

Found by an independent, model-run test of upgrades. Fixed in part.

**How it showed.** Five peers with 4,000 authors were upgraded. For 30 s or more, a fetch by id gave a whole, empty answer for most posts.

**Cause.** The first release made no cards. Each upgraded peer queued those of its authors, and meanwhile a missing card counted as "no such post".

**Fix.** A replica whose own old cards are not all saved flags a read that finds no card. It also tries again to queue them after a full disk.

**What is left.** No peer knows who else still owes cards. Where every peer holds every shard, one that has finished proves that all cards are saved. In a larger network, three replicas of a card can finish
before any of its author's replicas has sent it, and the wrong answer is possible until one has.

**Test.** `TestAnUpgradedNetworkDeniesNoPostWhileItsCardsAreOwed`.

**Expected to fail,** for what is left: `TestKnownBugALargeUpgradedNetworkDeniesAPostWhoseCardIsOwed`.

# After an upgrade from the first release, saved posts were unknown by id, unflagged

Found by an independent, model-run test of upgrades. Fixed in part.

**How it showed.** Five peers with 4,000 authors were upgraded. For 30 s or more, a fetch by id gave a whole, empty answer for most posts.

**Cause.** The first release made no cards. Each upgraded peer queued those of its authors, and meanwhile a missing card counted as "no such post".

**Fix.** A replica whose own old cards are not all saved flags a read that finds no card. It also tries again to queue them after a full disk.

That is enough only where every peer holds every shard. In a larger network, three replicas of a card could finish before any of its author's replicas had sent it.
So an upgraded peer now keeps that flag until it has heard that no member owes a card. It asks the next member, which also says how far it has come itself, so the distance doubles with each question.

**Rejected.** Flagging for a day after the upgrade. That is not sure to be long enough, and nearly always far too long.

**Cost.** One more method. A fetch of an id whose author never posted is flagged until the slowest member has saved its cards.

**What is left.** A peer that joins after the upgrade knows nothing of it. If three such are a card's replicas while the card is still owed, the wrong answer is possible.
Having every newcomer ask would cure that, at the price of a new step in every join of every network. That was not built.

**Tests.** `TestAnUpgradedNetworkDeniesNoPostWhileItsCardsAreOwed` and `TestALargeUpgradedNetworkDeniesNoPostWhoseCardIsOwed`.

**Expected to fail,** for what is left: `TestKnownBugNewcomersToAnUpgradedNetworkDenyAPostWhoseCardIsOwed`.

# After an upgrade from the first release, saved posts were unknown by id, unflagged

Found by an independent, model-run test of upgrades.

**How it showed.** Five peers with 4,000 authors were upgraded. For 30 s or more, a fetch by id gave a whole, empty answer for most posts.

**Cause.** The first release made no cards. Each upgraded peer queued those of its authors, and meanwhile a missing card counted as "no such post".

**Fix.** A replica whose own old cards are not all saved flags a read that finds no card. It also tries again to queue them after a full disk.

That is enough only where every peer holds every shard. In a larger network, three replicas of a card could finish before any of its author's replicas had sent it.
So an upgraded peer now keeps that flag until it has heard that no member owes a card. It asks the next member, which also says how far it has come itself, so the distance doubles with each question.

A peer that joined after the upgrade knew nothing of this, and three such could still deny a post. A poll's reply now says that its sender waits, and a peer that has never waited then does too. It polls its fellows before it serves their ranges.

**Rejected.** Flagging for a day after the upgrade. That is not sure to be long enough, and nearly always far too long.
Having every newcomer go round the ring. That would add a step to every join of every network.

**Cost.** One more method, and one more field in a poll's reply. A fetch of an id whose author never posted is flagged until the slowest member has saved its cards. A hostile member can send each peer round the ring once.

**Tests.** `TestAnUpgradedNetworkDeniesNoPostWhileItsCardsAreOwed`, `TestALargeUpgradedNetworkDeniesNoPostWhoseCardIsOwed`,
`TestNewcomersToAnUpgradedNetworkDenyNoPostWhoseCardIsOwed` and `TestPeersThatJoinAnUpgradedNetworkDenyNoPostWhileItsCardsAreOwed`.

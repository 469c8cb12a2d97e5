# The second peer of a home said `catching_up` without end

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Two peers of a public network are behind one router without hairpinning. The one that lost the subnet's place said `catching_up`, for the 150 s that were watched. It searched and posted rightly, and took over if the other stopped.

**Cause.** `prove` discards a rival that it cannot ping, so `Presence.Rival` was never set.

**Fix.** The peer remembers that rival until it hears of its eviction, and the status names it unless the peer's fellows give it leases.
It does not give up its place for one: anyone can sign a record with a lower key and another's address.

**Cost.** A liar can make a peer that is catching up say `subnet_taken` until it has caught up.

**Test.** `TestASecondPeerThatCannotReachTheFirstSaysThatItStandsBy`.

# The second peer of a home says `catching_up` without end

**Open.** **Found by** an independent, model-run test of the operator's tools.

**How it shows.** Two peers of a public network are behind one router without hairpinning. The one that loses the subnet's place says `catching_up`, for the 150 s that were watched. It searches and posts rightly, and takes over if the other stops.

**Cause.** By reading, `prove` discards a rival that it cannot ping, so `Presence.Rival` is never set.

No fix was tried, and there is no test.

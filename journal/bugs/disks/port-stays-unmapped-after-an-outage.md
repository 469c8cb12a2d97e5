# After a router's outage, its port stayed unmapped for about as long again

**Found by** an independent test.

**How it showed.** A router was silent for five minutes and forgot its mappings, while the machine kept its address. The peer asked again 252 s after it was back.

**Cause.** The pause after a failure doubled up to 30 minutes, and only a change of address ended it.

**Fix.** It doubles up to the two minutes of a renewal. That also holds before any router has answered, since a peer may start during the outage.

**Cost.** Behind a router that never maps ports, the peer looks for one every two minutes, on its LAN only.

**Test.** `TestAMappingIsBackWithinTwoMinutesOfALongOutage`.

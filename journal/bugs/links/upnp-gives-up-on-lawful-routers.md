# Two kinds of UPnP router never mapped a port

**Found by** an independent, model-run test of links.

**How it showed.** One answered error 725, since it has only permanent leases. Another listed an idle IP connection beside the PPP one that was in use. Behind either, a peer stayed `not_reachable`.

**Cause.** Every error was taken for a port in use, and the first connection found for the right one.

**Fix.** After error 725 the peer asks for a lease without end. It takes the connection that says `Connected`, or else one that gives no status. It tries another port only if the router has refused the first, and not after a timeout.

**Cost.** On a router with only permanent leases, a crash leaves the port mapped until the peer has run and stopped again.

**Test.** `TestARouterWithOnlyPermanentLeasesMapsThePort`, `TestThePortIsMappedOnTheConnectionThatIsInUse` and `TestAnotherPortIsTakenOnlyIfTheRouterRefusesTheFirst`.

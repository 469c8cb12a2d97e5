# A router that took over a second gave no NAT-PMP mapping

**Found by** reading.

**How it showed.** A reply that took over a second was never heard, so the port stayed closed unless the router also spoke UPnP.

**Cause.** The library's requests could not be cut short. So that none would hold up a stop, each had the one second that a removal has.

**Fix.** The peer makes the request itself, which is 12 bytes. It tries four times in 3.75 s, and a stop ends it at once. The library is gone.

**Rejected.** A longer limit for the library's requests would hold up a stop. One left running in the background could map the port again after its removal.

**Cost.** Where a router drops NAT-PMP in silence, the first request by UPnP comes 2.75 s later. One that takes over 3.75 s still gives no mapping.

**Tests.** `TestARouterThatTakesOverASecondGivesAMapping` and `TestAStopCutsARequestToARouterShort`. `TestDevicesBehindRoutersThatMapPortsStore` runs it against miniupnpd.

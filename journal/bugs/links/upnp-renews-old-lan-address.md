# UPnP renewals named an address that the device no longer had

**Found by** an independent, model-run test of links.

**How it showed.** A router gave a member 192.168.1.3 in place of 192.168.1.2. Every renewal then forwarded the port to the old address, and strangers could not reach the member.

**Cause.** The local address was taken once, when the router was found, and the router was sought anew only after an error.

**Fix.** Each renewal looks up the gateway and the local address that leads to it. If either has changed, the router is sought anew. At the same gateway the old mapping is removed first.

A renewal also comes as soon as the machine has another address, or is seen at one, since its router may then have restarted. Before, such a member gave up its place while it waited for the next.
A failed renewal is tried again after 1 s and not after four minutes, and a stop after one still removes the mapping.

**Cost.** A peer behind a router lists its interfaces once a second. Where no router answers, it searches five more times in its first half minute.

**Test.** `TestAMappingFollowsTheMachineToANewAddressOnItsLAN`, `TestAMappingIsRenewedAsSoonAsAnAddressChanges`, `TestAPeerRenewsItsMappingOnceItIsSeenAtANewAddress` and `TestAStopAfterAFailedRenewalRemovesTheMapping`.

# A short NAT-PMP mapping lapsed between renewals

**Found by** an independent, model-run test of links.

**How it showed.** A router granted 60 s, as RFC 6886 allows. The member's port was closed for one minute in two.

**Cause.** The lifetime in the reply was not read.

**Fix.** The peer renews after half of what was granted, or two minutes if that is sooner.

**Rejected.** Reading the reply's epoch. It shows that the router has restarted, but the request that it answers has then made the mapping anew.

**Test.** `TestAMappingIsRenewedAtHalfOfAShortLease`.

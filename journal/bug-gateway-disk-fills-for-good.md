# A gateway's disk could fill for good

**Found by** a model's reading of the project's own documents.

**How it showed.** By reading: once its 256 MiB were used every write got a 507, and the only remedy lost the pending ones.

**Cause.** A receipt names five replicas for each term, and was kept for ever.

**Fix.** A write that finds the store full erases the older half of the receipts, and is tried again.

**Cost.** The receipt of an old post then gets a 404 there.

**What is left.** Permits, request ids and the profiles seen are far smaller, but are still kept for good, since promises rest on them. A held post keeps its place until its app deletes it, though now within [its caller's share](bug-gateway-caller-starves-writes.md).

**Test.** `TestAFullGatewayMakesRoom`. `TestKnownBugAFullGatewayKeepsEveryRequestID` shows what is left.

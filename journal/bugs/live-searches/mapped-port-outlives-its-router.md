# A laptop kept testing a port that its last router had given it

**Found by** an independent, model-run test of links.

**How it showed.** A router mapped port 8000 to the peer's 7707. The laptop moved to a link where 7707 was open to all, tested only port 8000 there, and never stored again.

**Cause.** The judge of reachability was told of each mapping, and never of its loss.

**Fix.** A failed renewal is reported too, and the judge then goes by the address at which the peer is really seen. A member keeps its listed address while that passes, so one missed renewal moves nothing.

**Cost.** A round of tests after a failed renewal.

**Test.** `TestAPortThatNoRouterMapsAnyMoreIsGivenUp`, and `TestAStopAfterAFailedRenewalRemovesTheMapping` for the report.

# Reading long lists of follows emptied others' searches on a gateway

**Found by** a tester, from a lead in [the bug of completions](completions-starve-gateway.md).

**How it showed.** A caller asked twice a second for lists of 1,000 records, and got no 429. Up to 30 of another's 30 searches were `partial`.

**Cause.** A list is read on the peer's own context, so that callers can share the read. The request paid one token for ten pages or more. It was the replicas' upload that ran out, and not the gateway's.

**Fix.** The read inherits the tab of the request that begins it. A page costs a token for each 20 records that came, since ten pages of 100 a second are about all that the replicas can send. On processes, 30 of 30 searches were then whole, and the caller got 14 lists and 67 refusals.

**Cost.** A list of 1,000 single follows takes a quarter of a burst. Pages of 100 posts come at two a second.

**Test.** `TestEveryRouteIsPaidForByTheWorkThatItCauses`.

# Behind a proxy off loopback, all callers were one

**Found by** an independent, model-run trial of public reports.

**How it showed.** nginx reached the gateway over a private address. Of ten callers, six were refused their first live search.

**Cause.** `X-Forwarded-For` counted only from loopback, and nothing could name another proxy.

**Fix.** `--gateway-proxy` names addresses and ranges. The log warns when the header comes from any other. Believing every private address would let anyone on a LAN pass for any number of callers.

**Cost.** The operator must name the proxy.

**Test.** `TestCallersBehindANamedProxyHaveTheirOwnLimits`.

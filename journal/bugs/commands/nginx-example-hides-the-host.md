# The manual's nginx hid the caller's host

**Found by** an independent test, by reading.

**How it showed.** Behind nginx, set up as docs/gateway.md said, a gateway with `--gateway-host gateway.example` answered `Host: other.example` with 200. So nothing stopped DNS rebinding where the proxy served plain HTTP under any name.

**Cause.** nginx sends the address in `proxy_pass` as `Host`, and a gateway always answers under its own.

**Fix.** The example sets `Host $host`. With a real nginx and peer, `other.example` now gets 403, and `gateway.example` 200.

**Not done.** The gateway could refuse forwarded requests under its own address. That would shut every closed gateway behind the old example, so their operators must add the line themselves.

**Test.** `TestTheManualsNginxPassesOnTheCallersHost` checks the example's text.

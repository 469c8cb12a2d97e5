# A founder with a gateway was its own first joiner

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A founder behind a forwarded port ran with `--gateway` and no `--advertise`. Three homes joined by its public address, stayed clients with no problem named, and nothing was saved.

**Cause.** A lone founder takes the address that its first joiner dials, and did so only once. The gateway's inner peer had dialed the LAN's.

**Fix.** While it is the only member, a founder also gives up a private address for a public one.

**Test.** `TestAClientOnAFoundersLANWallsNobodyOut`.

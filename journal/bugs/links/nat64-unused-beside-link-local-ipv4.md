# NAT64 went unused beside an IPv4 route that led nowhere

Found by an independent, model-run test of links.

**How it showed.** A device with a link-local default route never joined: 0 of 5 searches were whole.

**Cause.** The translator was tried only when the system refused a send.

**Fix.** Repeated hellos, and those of a peer that nobody answers, go both ways. An answer through the translator turns all traffic there, unless something has come straight within 5 s. Anything that comes straight turns it back.

**Rejected.** Reading the device's addresses would miss other dead routes. Resending everything both ways would double a cut-off peer's traffic.

**Cost.** 304 bytes for each such hello.

**Test.** `TestNAT64IsUsedBesideADeadIPv4Route`.

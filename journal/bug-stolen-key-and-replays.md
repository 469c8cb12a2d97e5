# Old requests ran again, and a stolen key opens old traffic

**Found by** the project's own documents. The first is fixed, but for a restart within seconds.

## Recorded requests

**How it showed.** A request of an hour ago ran again after its server's restart.

**Cause.** The calls that have been seen are kept in memory, and nothing in a request said when it was made.

**Fix.** The freshness check of TLS 1.3's early data (RFC 8446, section 8). A request carries the network's time. A server runs it only if that lies within its memory of calls: the last 14 s, and this run.
Otherwise it answers "stale" with a token, and a live caller asks again with that. The time goes where the padding began, which earlier releases skip, and they leave it zero, so the wire version stays.

**Not taken.** A token for every request needs no clock, but adds a round trip to every first contact, and earlier releases would never be served. Call ids on disk would take a sync for each request.

**Cost.** Four bytes a request. A round trip for each call while two clocks are further apart than allowed, which ends once a peer has the network's time.

**Left.** Requests of earlier releases have no time. To doubt them all would shut those releases out, since they send a token only with a request that would need padding.

A restart within the request's own second, or the 3 s by which its clock may be ahead, goes unnoticed. **Built and removed** (ec0b7b5): a peer that had run before doubted all requests dated up to 3 s after its start.
That stopped the replay, and gave every call a second round trip for 4 s after every start. With 500 reads a second, the slowest heartbeat took 360 ms in place of 82, as its token came out of the share for refusals.
A test of 136 peers then failed in 7 runs of 7, and passed in both with 10 s more for their start. The gain did not justify a change to the timing of every restart: such a recording is stale within 18 s, and
a live caller's resend runs twice across a restart too, so handlers are idempotent. Expected to fail: `TestKnownBugARecordedRequestRunsAgainAfterARestartWithinItsSecond`.

**Tests.** `TestARecordedRequestDoesNotRunAgainAfterARestart`, `…OnceItsSenderIsForgotten`, `TestAWrongClockCostsOneRoundTrip`, `TestARequestWithoutATimeIsServed`.

## A stolen key: open

A stopped peer's key opens a request that was recorded earlier, and lets its thief pose as any third peer to its owner, because pair keys come from the two long-term keys alone.

A server that has sent nothing yet must be able to open a request with its long-term key alone, and so can a thief. Forward secrecy therefore needs a handshake before each first contact, such as Noise's XK, which also ends the posing.
That is a fix, and it was not built. Over half of a storm's requests are first contacts, so a search would take four round trips in place of two. And the posing would go on for as long as the present packets are accepted,
so it would be a new wire version, to which all peers must move at once. A signature on each request would stop only the posing, and has the same need.

Expected to fail: `TestKnownBugAStolenKeyOpensRecordedTraffic` and `TestKnownBugAStolenKeyPosesAsAnyoneToItsOwner`.

# Old requests ran again, and a stolen key opens old traffic

**Found by** the project's own documents. The first is fixed, but for clocks that are ahead.

## Recorded requests

**How it showed.** A request of an hour ago ran again after its server's restart.

**Cause.** The calls that have been seen are kept in memory, and nothing in a request said when it was made.

**First fix.** The freshness check of TLS 1.3's early data (RFC 8446, section 8). A request carries the network's time. A server runs it only if that lies within its memory of calls: the last 14 s, and this run.
Otherwise it answers "stale" with a token, and a live caller asks again with that. The time goes where the padding began, which earlier releases skip, and they leave it zero, so the wire version stays.

**Not taken.** A token for every request needs no clock, but adds a round trip to every first contact, and earlier releases would never be served. Call ids on disk would take a sync for each request.

**Cost.** Four bytes a request. A round trip for each call while two clocks are further apart than allowed, which ends once a peer has the network's time.

**What it left.** Requests of earlier releases have no time. To doubt them all would shut those releases out, since they send a token only with a request that would need padding.

A restart within the request's own second, or the 3 s by which its clock may be ahead, goes unnoticed. **Built and removed** (ec0b7b5): a peer that had run before doubted all requests dated up to 3 s after its start.
That stopped the replay, and gave every call a second round trip for 4 s after every start. With 500 reads a second, the slowest heartbeat took 360 ms in place of 82, as its token came out of the share for refusals.
A test of 136 peers then failed in 7 runs of 7, and passed in both with 10 s more for their start. The gain did not justify a change to the timing of every restart: such a recording is stale within 18 s, and
a live caller's resend runs twice across a restart too, so handlers are idempotent.

A token stood in for the time, and is good for up to 20 minutes. The ids that had run were kept in the sender's session, which a flood of new keys evicts. With the eviction forced, a request with a token ran again after 10 minutes, and not after 25.

**Second fix,** with wire version 3. Every call has a date in milliseconds, which its resends keep, and tokens say nothing about freshness. "Stale" carries the server's time, by which a caller with a wrong clock dates its calls from then on.
The window is 13 s wide, so a call is too old before its exchange expires. Only exchanges that are dropped early need remembering, as one date and id a sender, apart from the sessions.
Milliseconds also end the replay after a quick restart, with no time of doubt: the rounding to seconds was what let a right clock's request through.

| Option | Why not |
|---|---|
| Keep the ids for a token's life | Up to 2,000 new senders a second for 20 minutes is 2.4 million entries. The chosen table holds 56,000 at worst, and is usually empty. |
| One newest date for all senders, or a fixed array of them | One sender who dates calls 3 s ahead would make everyone's stale. |
| A Bloom filter of call ids | Every idle peer would pay for the busiest one's size. |

**Cost.** Two more bytes a request. A wrong clock now costs a round trip for each server, where it cost one for each call without a token. A call whose every datagram is lost for 10 s takes a round trip more.

**Left.** A date in the future. A server that restarts within the caller's lead cannot tell, and one that refused a call as too far ahead takes its recording when that date comes. Both need memory on disk, or a handshake. [The second is now remembered for a run](early-request-runs-later.md).
Expected to fail: `TestKnownBugARequestFromAFastClockRunsAgainAfterAQuickRestart`.

**Tests.** `TestARecordedRequestDoesNotRunAgainAfterARestart`, `…OnceItsSenderIsForgotten`, `TestAWrongClockCostsOneRoundTrip`.

## A stolen key: open

A stopped peer's key opens a request that was recorded earlier, and lets its thief pose as any third peer to its owner, because pair keys come from the two long-term keys alone.

A server that has sent nothing yet must be able to open a request with its long-term key alone, and so can a thief. Forward secrecy therefore needs a handshake before each first contact, such as Noise's XK, which also ends the posing.
That would be a fix. Over half of a storm's requests are first contacts, so a search would take four round trips in place of two. And the posing would go on for as long as the present packets are accepted,
so it would be a new wire version, to which all peers must move at once. A signature on each request would stop only the posing, and has the same need.

**Built and not kept:** a signature inside every sealed packet, which names its receiver (Davis, "Defective Sign & Encrypt", 2001). It stopped the posing, and left the recordings open.
Its 64 bytes a packet broke eight of the transport's other tests. Heartbeats passed their budget, a flooded peer served 12 of 16 honest calls, and repair got 9 of 16. It also needs wire version 4.

**Built and not kept** (558cc2c4): a first handshake. A caller fetched a key that lasts for the server's run, and boxed its calls under that, inside the pair keys. The stolen key no longer opened the recording.
But 34 of the transport's other tests failed. Many only count the second round trip, but a heartbeat grew to 178 bytes and passed its budget, and a peer's own writes got 4% of theirs.
Letters stayed open to a thief, since their sender never hears from the reader, and earlier releases could not be called. So the handshake belongs in the packets of a new wire version, which was not built.

Expected to fail: `TestKnownBugAStolenKeyOpensRecordedTraffic` and `TestKnownBugAStolenKeyPosesAsAnyoneToItsOwner`.

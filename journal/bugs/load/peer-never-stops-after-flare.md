# A root of a flare never finished stopping

**Found by** a tester, by reading every send that has no way out. It is probably why five machines did not stop at the end of a run of 400,000 peers.

**How it showed.** A word with five posts flares while its replicas lose the roots' packets for 1.5 s. A root that later got SIGTERM ran on for ever, in `Relay.Close`.

**Cause.** `pollHolders` gave its channel one place for each holder, since "each has one call out at most". That became false when votes could come unasked: a holder was then called twice,
and the calls beyond seven blocked on their send for ever. About twenty other fan-outs rested on such a sum, and `Route` could use its last place.

**Fix.** No sender rests on a size that was worked out by hand.

- `async.FanOut` and `async.Any` make one call for each item of a list, and size their channel themselves.
- `async.Inbox` has no size. It is for polls, races of terms, scans, knocks, farewells and appeals, which begin calls as they go.
- Channels of routes keep their size, which is now only a matter of speed: a send ends with the lookup's context, or with the overlay.
- `search.Reader` owns its goroutines through `async.Group`. Six places had tested for the end and then called `Go` with no lock, which could panic in a phone app that stopped its peer during a call.
- `Node.stop` logs the part for which it has waited 10 s.

**Not chosen.** A channel with no buffer, and a `select` on the poll's end. Scans tell a race their news in the middle of their work, and would have waited for it.
A deadline on the stop would close the store under goroutines that still use it, and hide the next such bug.

**Cost.** One more lock for each result.

**Tests.** `TestPeersStopAfterAFlareThatLostItsFirstPolls`. Before the fix it never ended, since the other peers kept virtual time going. So every test of that package now fails if its peers take over a minute to stop.

# The local API has a key for each run

**Problem.** Any program can take the port of a peer that has stopped. Two earlier fixes
([a proof of the token](../replaced/token-sent-to-stale-port.md), [a token for each run and signed requests](../replaced/caught-token-lasts.md)) left four holes.

1. A page that the other program served once could register a service worker. That read the next run's token, even after its tab was closed. A test in Chromium showed it.
2. The proof was an HMAC under the token, and `curl` gives the token to whatever has the port. After a crash the folder still holds that token, so the program could then prove itself, and `identity import` sent it a secret key. We had called a caught token worthless, having thought only of what it opens. Found by reading.
3. With `--api`, a program that forwarded to the peer read requests and replies, and so exported secrets.
4. A peer on `127.0.0.1` left the same port on `::1` free, and curl and browsers try that first for `localhost`. A program there got the token of a *running* peer. Found while working out where a name under `localhost` leads.

**Cause.** One secret served to authenticate both sides, though clients that are not ours send it to anyone. And the page's origin outlived the run.

**Decision.**

- Each run makes an Ed25519 key that stays in memory. The token ends in its public half, so `$MURMUR_TOKEN` is still all that a command needs.
- The API speaks TLS and plain HTTP on one port, told apart by the first byte. Commands use TLS and pin that key. Scripts may, with `api-certificate`.
- The page is served under a name made from the key, `NAME.localhost`, which nobody can know before the run. It has no form for a token. Before each request it has the key sign a challenge.
- The API holds its port on both loopback addresses, or does not start.
- A start removes the address that a crash has left before it writes the new token.
- A page that finds itself under a service worker unregisters it and reloads. That helps only an address made by hand, and only against a worker that lets the true page load.

| Rejected | Why |
|---|---|
| A Unix socket in the folder for commands | `--api` needs TLS anyway, so it would be a second mechanism. Its path may have only about 100 bytes. |
| TLS under a key derived from the token | Hole 2 again. |
| `Clear-Site-Data`, or a redirect from the old origin to a new one | A worker answers the navigation itself, and sees its fragment, before the peer is asked. |
| A random port at each start | Tunnels need a known port, and a page can plant workers on all 28,000 ports that the system picks from. `murmur up` does rely on a fresh port, for a trial network, because scripts follow its URL and glibc alone does not resolve `NAME.localhost`. |
| A random address in 127.0.0.0/8 | Needs no resolver, but macOS has only 127.0.0.1, and tunnels break. |
| Keeping the old proof for other people's clients | It would go on telling them that a forger is the peer. |

**Cost.** `--api` no longer passes an HTTP proxy. A command makes one handshake for each connection, in place of a round trip for each connection or, with `--api`, each request.
A draft and the chosen identity do not outlive the peer's run. Only Chromium was tried; Safari before 26 is reported not to resolve such names.

**Left.** A script on plain HTTP cannot tell who answers. If it has a fixed port and the peer moves, or keeps a connection across a restart, it gives away a live token, and nothing on the peer's side can know (`TestKnownBugAScriptOnPlainHTTPGivesAwayALiveToken`).
A browser that goes through a tunnel trusts that tunnel. An API on another loopback address keeps its origin.

**Tests.** `TestACaughtTokenDoesNotLetAProgramPassForItsPeer`, `TestWhatForwardsARequestCannotReadIt`, `TestNoOtherProgramAnswersForLocalhostOnThePeersPort`,
`TestAnotherProgramsWorkerDoesNotServeTheNextRunsPage`, `TestAnotherProgramsPageEndsWithItsTab`.

Replaced by [a key for each run, and TLS](../decisions/local-api-run-key.md).

# A token that was caught on a stopped peer's port read every secret

Left open by [the first fix](token-sent-to-stale-port.md), which an independent, model-run test had prompted.

**How it showed.** While a peer was down, `curl`, Prometheus and a reloaded page gave the token to whatever had the port. A command with `--api` gave it to
a program that forwarded to the peer. The token then worked for good.

**Cause.** One bearer token, for everything, that never ended. Clients that are not ours cannot be made to ask for a proof.

**Fix.**

- The token is new at each start. Another program can have the port only once the run has ended, so what it catches is void. A client of a folder takes the new token when the other end proves it.
- Prometheus needs a lasting token, so there is one for `/metrics` alone. An earlier release's token becomes that one: scrapers need no change, and a token that has already leaked reads no more secrets.
- With `--api` a command signs each request with the token and a nonce that the peer accepts once.

| Rejected | Why |
|---|---|
| A new token only after a crash | A clean stop frees the port too. And a program that keeps a copy would work until the worst moment. |
| TLS with a key derived from the token | It would hide requests too, but would not pass the HTTP proxies through which `--api` works. |
| Sending the token to a peer that offers no nonce | Whatever forwards would strip the nonce. |

**Cost.** A program that keeps the token must read it again after a restart, and an open page asks for it. With `--api`, one more round trip for each request in place of one for each connection.

**Left.** A forwarder reads the requests and replies that pass it, and `curl` sends its request's body to whatever has the port. A page that another program has served can ask its user for the next token.

**Tests.** `TestATokenThatWasCaughtWhileItsPeerWasDownOpensNothing`, `TestWhatForwardsARequestCannotChangeOrRepeatIt`, `TestAGivenTokenIsKeptFromWhateverForwardsToItsPeer`, `TestAnOpenPageAsksForTheTokenOfARestartedPeer`.

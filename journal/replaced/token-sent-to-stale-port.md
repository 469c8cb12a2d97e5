Replaced by [a key for each run, and TLS](../decisions/local-api-run-key.md).

# After a crash, commands gave the token to whatever had the old port

Found by an independent, model-run test of earlier tests' leads.

**How it showed.** A peer was killed, and another program took its port. The next command sent it the token, and `identity import` a secret key.

**Cause.** A command found out whether the peer ran by sending the token to the address in the folder.

**Fix.** On each new connection the client sends a random challenge, and goes on only if the reply has its HMAC under the token. The HMAC covers the peer's own
address, or the other program could fetch the proof from the true peer once that is back on another port.

| Rejected | Why |
|---|---|
| A lock that the peer holds while its address is true | It is checked at one moment, and an import or a live search reconnects for hours. Several local networks share one folder, so it would also take a lock for each port. |
| A new token at each start | It does not stop the secret from being sent, and it breaks every copy of the token, such as the one for Prometheus. |

**Cost.** One more round trip on loopback for each connection. The commands cannot use a peer of an earlier release until it is restarted.

**The page.** It asks for the proof before every request, since a hidden tab does not notice an outage and a script cannot tell one connection from another. That is one more round trip each.
It holds the peer to the address of its first proof, because a tunnel may hide the true one. `TestTheTokenGoesToNoOtherProgramOnThePeersPort` shows it.

**A token in `$MURMUR_TOKEN`** was at first sent with no proof. It now gets the same one as a folder's token with `--api`, at the same cost. That takes a proof for any address, since `--api` may name a tunnel.
So a program on the old port still gets the token if it forwards to the true peer at a new one. It then is a tunnel, and nothing tells it from the user's own.

**Left.** `curl`, and a page that is not on loopback, where browsers offer no HMAC, send the token as they are told. A program that has the page's port can also serve a page of its own,
which reads the tab's storage at the next reload. A token that has already leaked has to be changed by hand.

**Tests.** `TestTheTokenGoesOnlyToThePeerThatWroteIt`, `TestAGivenTokenGoesOnlyToWhatKnowsIt`.

[A later fix](caught-token-lasts.md) deals with what was left, and takes the new token at each start after all.

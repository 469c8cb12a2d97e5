# Ctrl-C on `delete --all` did not say that the peer goes on

Found by an independent, model-run test of the clients.

**How it showed.** Within the first 2 s the only output was "context canceled", and then every post was deleted.

**Cause.** The hint was given only after a first reply, but the peer has the order before it replies.

**Fix.** Any error but a refusal or a cancel gets the hint, which now names `murmur cancel`. This covers `leave` and `delete --import`.

**Test.** `TestAnInterruptedPurgeSaysThatItGoesOn`.

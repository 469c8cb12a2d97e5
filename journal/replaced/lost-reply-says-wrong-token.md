Replaced by [a key for each run, and TLS](../decisions/local-api-run-key.md).

# With `--api`, a lost reply was called a wrong token

**Found by** an independent, model-run test of signed requests, which had brought it.

**How it showed.** A tunnel hung up once after forwarding a request. The command ended with "missing or wrong token", and an import stopped with 0 of 30 posts saved.

**Cause.** Go's client repeats such a GET by itself. Its nonce was used up, and callers took the 401 as final.

**Fix.** After the peer has proven the token, a 401 counts as a failure of the link: exit code 3, and an import waits.

**Left.** That repeat goes over a connection that has given no proof.

**Test.** `TestWhatForwardsARequestCannotChangeOrRepeatIt`.

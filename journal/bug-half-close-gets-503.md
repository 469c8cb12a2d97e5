# A client that closed its sending side got a 503 for a post that went out

**Found by** an independent, model-run test of the clients, from the code.

**How it showed.** A request followed by `shutdown(SHUT_WR)`, as some tools send it, was answered with `unavailable`.

**Cause.** Go's server ends a request's context when it reads the end of the stream. The write was kept all the same.

**Fix.** A request's context now outlasts that by as long as the commands wait for a reply. A live search still ends, or each closed one would hold its place.

**Cost.** A search whose client has really gone runs to its end.

**Test.** `TestAClientThatClosesItsSendingSideGetsItsReply`.

# A client that closed its sending side got a 503 for a post that went out

**Found by** an independent, model-run test of the clients, from the code.

**How it showed.** A request followed by `shutdown(SHUT_WR)`, as some tools send it, was answered with `unavailable`.

**Cause.** Go's server ends a request's context when it reads the end of the stream. The write was kept all the same.

**Fix.** A write's context now outlasts that by as long as the commands wait for a reply.

**Cost.** A write whose client has really gone is carried out. A read still stops, since the two cannot be told apart and abandoned searches would add to an overload. So such a client can get a 503 for a read.

**Test.** `TestAClientThatClosesItsSendingSideGetsItsReply` and `TestASearchStopsWhenItsCallerHasGone`.

# `status` calls a stopping peer absent

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** While a peer ran on after its signal, `status` said that none was running and to start one. That start said to stop the other, and a second signal ends the wait that the network needs.

**Cause.** The API closes before the run-on, and its address is all that the commands go by.

**Fix.** The start now says to wait. `TestAStartBesideAStoppingPeerSaysToWait`.

A command that finds no address also tries the lock of the store's own file. A start waits for that one, unlike the lock file beside it, so the try cannot make it fail. While it is held, commands say so, and do not turn to `murmur up`. `TestAStoppingPeerIsNotCalledAbsent`.

**Not chosen.** An API that stayed open would say `ready` to a script that waits for the next run.

# `status` calls a stopping peer absent

Fixed in part. **Found by** an independent, model-run test of the operator's tools.

**How it showed.** While a peer ran on after its signal, `status` said that none was running and to start one. That start said to stop the other, and a second signal ends the wait that the network needs.

**Cause.** The API closes before the run-on, and its address is all that the commands go by.

**Fix.** The start now says to wait. `TestAStartBesideAStoppingPeerSaysToWait`.

**Left,** as `TestKnownBugAStoppingPeerIsCalledAbsent`. Neither way was built. A `status` that tried the store's lock could make a start at that moment fail. An API that stayed open would say `ready` to a script that waits for the next run.

# A network of homes stayed down after a power cut

**Found by** an independent, model-run test of links.

**How it showed.** Five homes had mapped their ports, and the founder had left. After every router and device had restarted, no peer asked for a port, and all stayed `cut_off`.

**Cause.** A peer asked its router only once a public peer had answered it in this run. None could answer until one had a mapping.

**Fix.** The address at which strangers last reached the peer is on disk already. If that is a public one and not the machine's, the peer asks for its port at once. So it also keeps an outer port that it had drawn at random.

**Rejected.** A stored note of the mapping. The folders of a network that is down already would lack it.

**What is left.** If every router has a new address, nobody knows where to send, and a peer must be given `--join`.

**Test.** `TestAPeerAsksForItsOldPortAfterAPowerCutThoughNobodyAnswers`.

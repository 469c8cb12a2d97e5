# A delete that was called `cancelled` was made

**Found by** a model-run review of [an earlier fix](../purges/repaired-post-misses-its-recall.md).

**How it showed.** A laptop deleted a saved post while a cut hid its author's shard, and then cancelled. After the cut the post was gone.

**Cause.** The delete had left a recall on its side, and holders now carry out a recall that meets its post. Nothing takes a recall back, so `cancelled` had never been true of a post that came later either.

**Fix.** A delete sends no recall while the author's shard is in doubt, since that may lack a saved post. It notes on disk that it is about to send one, and a cancel then answers `recalled`.

**Not chosen.** A signed word that withdraws a recall. A cancel works offline, and the post may be deleted by then.

**What failed.** At first such a delete was listed as waiting for the network, until its recall went out. It is listed as waiting for its post, as before.

**Cost.** A new state in the reply to a cancel. During a doubt, a post that comes from another device shows until the deleting device finds it.
A recall that an earlier release sent is known only once the peer has reached the network again.

**Tests.** `TestASavedPostStaysIfItsDeleteIsCancelledInACut` and `TestADeleteWhoseRecallIsOutIsNotCalledCancelled` fail without the fix.

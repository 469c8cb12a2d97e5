# After a network had grown, remembered routes made two replicas a quorum

Found by an independent, model-run test of earlier tests' leads.

**How it showed.** A search among authors in a network of three was repeated after that had grown to seven. With two peers slow, whole answers named two responders.

**Cause.** The routes to an author's shard are kept for five minutes, and a quorum was a majority of the longest route.

**Fix.** Only routes that name five peers are kept, and [a quorum no longer goes by routes alone](one-voice.md).

**Cost.** In a network of under five, each such search makes its lookups again.

**Test.** `TestTwoPeersMakeNoQuorumInAnyRoles`, whose routes are as short as these.

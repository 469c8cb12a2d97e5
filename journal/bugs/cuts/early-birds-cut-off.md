# Eight of ten laptops found nothing and saved nothing

**Found by** an earlier model-run check.

**How it showed.** Ten laptops went to sleep one by one. All but the last two returned, and every one was cut off for a day: no results, and no writes.

**Cause.** The baseline had shrunk to the last three that were awake. And a peer without standing neither routed nor answered.

**Fix.** After two rounds without standing a peer routes by its old table, and answers with what it has, flagged. A route is only a hint, and a page without a lease is never sure.
A floor of five on the baseline went with that, and was [undone](small-network-keeps-dead-seats.md).

**Left.** Writes resumed in none of 10 networks in virtual time, and in 6 with the floor. In the other four, two of the last five learnt of their eviction and became borrowers before
they were seated again. Their votes then count as those of returners, who may have been dropped elsewhere, and the two sleepers may be going on behind a cut.
The posts stay pending until a sleeper returns.

**Why they must.** The baseline has rightly shrunk to the last three, and two of those are whole by it. Suppose that they woke elsewhere, and a newcomer joined them. The eight would have the same disks and get the same packets,
so any write that they saved would be missing from whole answers over there. Only a baseline that does not shrink avoids that, and it stops a network that has really shrunk.

**Tests.** `TestPeersWithoutStandingAnswerWithWhatTheyHave`. `TestEarlyBirdsFindPostsWithoutTheLastTwoToSleep` expects the writes to fail.

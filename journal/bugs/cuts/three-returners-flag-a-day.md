# Three peers that started together flagged a healthy network

**Found by** an independent, model-run test of replica sets.

**How it showed.** Five neighbours of fourteen were stopped one at a time, and nothing was flagged. Three were started together, and two ranges turned `partial` for a day. Sleepers that woke together did the same.

**Cause.** [The early join](../disks/restarted-peers-join-before-copying.md). Each returner still had its last set open, which the others had retired long before. As a non-member it would have taken their word and dropped that set.
As members the three were most of the replicas, no group renewed without them, and everybody came to owe sets of which too few members were left.

**Fix.** That of the early join. A returner has a lease, and so no stale set, before it is a member.

**Cost.** None beyond that fix's.

**Test.** `TestNeighboursThatReturnTogetherFlagNothing`, with three and four returners, restarted and woken.

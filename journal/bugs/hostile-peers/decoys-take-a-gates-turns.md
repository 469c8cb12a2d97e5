# One lying contact held a post up for fifteen round trips

Fixed. **Found by** `TestOneContactCannotMisleadReadersOrWriters`, which failed in CI, and then in about one run of 15.

**How it showed.** A post was still `pending` after its 2 s, though every replica was honest and up. On a link with a round trip of over 170 ms the wait is longer than a round.

**Cause.** The claim of an identity that may be on several devices goes to the gate's replicas in turn, three round trips apart, until one has ruled.
The turns were numbered in the order in which peers were asked. When the liar's route came first, its five peers took the first five turns and ruled nothing.
A stale contact did the same with fewer. The test only failed when one slow lookup had also raised the writer's typical round trip.

**Fix.** A peer's turn is its place in the set that it was found in. So a true replica waits only for true ones, or for at most four turns if the liar names it last.

**Test.** `TestPeersThatALiarNamesTakeNoTurnsFromAGatesReplicas` failed 20 times of 20 before, and none after.

**Wrong guess.** That the routes never settled, and the round ran out. A trace showed three honest routes within 90 ms, and then no request to their replicas for 1.7 s.

**The same mistake elsewhere.** Thrifty writes and reads also go by the order of asking. Writes take it modulo five, and stop sparing as soon as a peer declines. Reads ask again for the records that they lack.

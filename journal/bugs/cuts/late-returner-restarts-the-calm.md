# The last peer back from a pause kept a flag up for 3 s more

- **Found by** a model-run repetition of every test: `TestTheFlagEndsWithinTenSecondsOfAPause` failed in about one run in ten, with three of seven peers frozen. The flag lasted up to 11.1 s. No answer was wrong.
- **Cause.** The four that stayed up had evicted the three. When the first two joined again, the holders of some stretches had no lease, so they only proposed the new set, and waited for 4 s of calm. The third returner needed a lease on such a stretch before it would join, and gave up only after being stuck for 3 s. Its join then changed the view, and the 4 s began again.
- **Fix.** A returner does not wait on a stuck stretch for which a quorum of its partners only propose. When a peer joins was never part of the safety argument: it still answers only with a lease.
- **Not chosen.** A shorter calm, which guards against sets that can never be witnessed. And joining as soon as the returner's own set is only proposed: that measured 7.5 s at most in 40 runs, but every restarted returner proposes, and would have joined before copying.
- **Measured** on that case, in virtual time:

| | Runs | Over 9 s | Over 10 s | Longest |
|---|---|---|---|---|
| Before | 44 | 11 | 4 | 10.9 s |
| After | 42 | 0 | 0 | 7.5 s |

- **Tests.** That one, unchanged, and `TestAReturnerStopsWaitingOnlyForAStuckSetThatAQuorumProposes`.

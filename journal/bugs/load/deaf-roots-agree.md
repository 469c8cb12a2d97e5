# Roots that had missed a notice told each other that there were no lanes

**Found by** a test of the project that failed one run in 21.

**How it showed.** Where a hot term's six roots had missed its notice and its home was silent, 11% of the searches once failed. A log of every refresh showed that in most runs several roots never found the lanes. The others hid that.

**Cause.** A root asked four contacts and believed the first two that agreed, even on there being no lanes. One of those was its own table, and its quickest contacts were the other roots. Two such answers also made it forget lanes that it had heard of.

**Fix.** A root that is stalled, or has heard of lanes, passes over answers that name none. A stalled one asks ten contacts, which is more than it has fellow roots. Lanes that it has heard of stay until their range ends.

**Cost.** A stalled root of a term without lanes makes six more lookups in a tick, and waits for them for up to two late round trips.

**Test.** `TestRootsThatMissedTheNoticeFindTheLanes` now requires a page of every root, and failed three runs of three before. Its limit for failed searches had been eased to a half, and is a tenth again.

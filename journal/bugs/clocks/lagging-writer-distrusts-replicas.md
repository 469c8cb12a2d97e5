# A writer whose time lagged took honest replicas for liars

**Found by** reading the code, and then shown in virtual time.

**How it showed.** A virtual machine resumed with a post pending, within the period in which another device had begun a purge. It distrusted all five replicas of its author's shard for an hour: it asked them last, and ignored their clocks and what they pushed.

**Cause.** They answered with the purge's cutoff, which was dated in the machine's future. A ruling whose record fails its check counted as a lie. Readers already made an exception for dates, and writers did not.

**Fix.** Such a ruling is still not believed, but its sender keeps its trust.

**Wrong guess.** The first test let the machine miss a whole period, and passed: replicas then answer only that the period is wrong.

**Test.** `TestAResumedMachineTakesNoReplicaForALiar`, which failed before.

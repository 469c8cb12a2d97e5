# Restarted peers took their places before copying

**Found by** an independent, model-run test of replica sets.

**How it showed.** Three neighbours of nine were stopped, missed 4,000 posts, and were started again. They were members 3 s later, with under a twentieth of their data.
The ranges of which all three were replicas then had two leases, and posts waited for up to two minutes with every peer running.

**Cause.** A returner may join before it has copied, if the replicas have no quorum without it. It judged that by its own renewals having failed for 3 s. But those fail by design:
for 4 s after a start, and for a further 7.5 s before a peer may take the word of a group that leaves it out. Two more roads led to the same join.
After 50 s of honest copying a restarted peer took its fellows for liars that keep it copying. And three fellow returners, who only propose their sets, passed for holders that wait for calm.

**Fix.** The returner asks the replicas' reports, and not its own failures. It joins early only once fewer than three of them have had leases for two polls.
While they have, it does not give up on copying either. Only members count as waiting for calm, and the first 4 s after a start are not counted as being stuck.

**What we did not do.** Resetting the stretch's own timer while the replicas have leases is shorter. But a returner needs that timer to take on the debts of a flagged range.

**Cost.** A returner that is needed joins about 5 s later, and a set of restarted peers re-forms 4 s later.

**What is left.** In a split network a returner still joins at once, since its side needs its seat.

**Test.** `TestReturnersThatMissedMuchStopNoWrites`.

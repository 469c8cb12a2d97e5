# A restored disk counted as steady for a range that its backup predated

**Found by** an independent, model-run test of earlier tests' leads.

**How it showed.** Three replicas saved a post. Two crashed, and the third was restored from a backup made before it held the range. In 3 of 14 runs, answers lacked the post with no flag.

**Cause.** The restored peer caught up in the ranges that its old table had, and took that as proof of its disk. It then drew the forgotten range as a steady witness,
and made a majority with the two that had missed the post.

**Fix.** Catching up proves the disk only if no fellow's stamps speak against it, and it is not [a copy](restored-together.md). Otherwise the peer is no steady witness for any new range, for that run, until it has caught up there.

**Rejected.** Trusting only a peer that is new in this run. Every peer that was ever restarted would then only propose its new sets, which slows each change of replicas.

**Test.** `TestAnOldDiskIsNoSteadyWitnessInARangeThatItHasForgotten` checks the peer's report. A first test staged the whole loss, and did not win the race in any of six runs.

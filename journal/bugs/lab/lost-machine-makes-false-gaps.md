# A machine that hung cost a whole run, and its loss made false silent gaps

**Found by** a run of 400,000 peers, in which five machines never finished stopping.

**How it showed.** The others waited for their records without limit. When they were killed, the checker reported 12 silent gaps, all in searches for people. And of the ranges that were stuck on 100,000 peers the report could only say "catching-up".

**Cause.** The record was closed only after the peers had stopped. The checker excused any unknown post or profile once a machine was lost, but took a person's absence from an answer for a gap, though a lost machine might have renamed them.

**Fix.**

- After two minutes the lab prints its goroutines, writes out the record as cut short, and goes on to check and exchange it. The run fails.
- An author writes through one machine. So the checker excuses unheard writes and renames for the authors of lost machines, and no longer for other authors that it knows.
- Every 10 s, a replica whose acknowledgements do not count gives its own account (`Replica.Explain`). The table of stuck sets prints the last of each outage.

**Not shown.** That run's records are gone, so it is still an inference that its 12 gaps were of this kind.

**Tests.** `TestPeersThatHangFailTheRunAndLeaveTheirStacks`, `TestOnlyTheAuthorsOfALostMachineMayHaveChangedTheirNamesUnheard`, `TestAStuckSetIsListedWithItsMembers`.

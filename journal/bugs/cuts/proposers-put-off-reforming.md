# Fellows that had come round put off a re-forming

**Found by** `TestASetThatLosesFourVotersWhileOneRestartsSavesUnderTheFlag`, on 5 of 100 seeds.

**How it showed.** Four voters slept and a replica restarted. A post was saved just over 50 s after it was sent.

**Cause.** Tables change a moment apart, so for one poll the fellows named another set. Such dissent starts the 25 s anew, unless they come round. They did, but only *proposed* the set, and proposals were not looked at.
So the set re-formed 39 s after the loss. The voters' last sets then moved its doubt's date on by some seconds, and that sometimes shut the writer's gate for one more period.

**Fix.** A proposal ends a dissent too. It lists every set that its member has served under, as a report does. The set now re-forms 30 to 35 s after the loss.

**Tests.** That one, on seeds 1 to 100, and `TestDissentPutsOffReformingUntilItsMembersComeRound`.

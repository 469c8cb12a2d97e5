# Members that had yet to restore stopped at once, and others never restored

**Found by** an independent, model-run test, and by a reading of the limits of visits.

**How it showed.** Three of 20 members retired the rest, saved 20 posts and met the rest again. No status named a problem, each of the three stopped in 0.2 s, and nine posts were lost.
And what a member brought back from a day away stayed on its disk, unfound, if the replicas did not remember it or had lost the hand-over.

**Cause.** Stopping and the status looked only at the ranges that a member holds now. Only a side that had gone on alone restored.

**Fix.** Whatever a returning member has yet to place counts as a range with no other copy, so it says `short_of_copies` and runs on. Every returning member restores what its visits are refused, and its lost children.

**Cost.** Such a member's stop takes two minutes and the time of restoring, which has no bound while a gate lends nothing. One that is back from a day away also looks up each of its records that has since been handed over.
Three tests had a returning member's disk hold a post that was never admitted, and required that it stay out. It now gets in on a loan, within its author's rate, as it could for any modified client. Their gates now lend nothing, so they still show that no visit brings it.

**Left.** What a member restores after a day away has no flag: `TestKnownBugWhatAMemberRestoresAfterADayAwayIsLackingWithNoFlag`. A member that is made a client does not restore.

**Test.** `TestAMemberThatHasYetToRestoreSaysSoAndRunsOn` fails without the fix.

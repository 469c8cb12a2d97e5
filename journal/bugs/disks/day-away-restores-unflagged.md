# What a member restored after a day away was lacking with no flag

**Found by** a model-run reading of the code.

**How it showed.** A member was pushed out of a range and left with its spare copy. The range's holders died. When it returned after a day, whole answers lacked the post until it was restored.

**Cause.** Only members of a side that had gone on alone said that they restore. And one member's word flags nothing, since it may lie.

**Fix.** From its first refused visit on, the member searches for each refused record, and tells every term that lacks one that is not found. A replica counts it together with the range's holders that it has lost: unless some are, no saved post can be on one stranger alone.

| Option | Why not, by reasoning |
|---|---|
| The word of any member that is back from a day away | One liar could flag a whole small network for the price of a day. |
| Flag wherever a visit shows a gap | A spare copy of moved records or of a folded lane is such a gap, so plain weekends would flag busy terms. |

**What failed.** In the first test all replicas had joined after the member had left. They remembered neither it nor the dead, and flagged nothing. That case stays.

For it we later built a replica that heeds any one member of its table for four minutes a day. The known bug's test then passed, and so did that of late terms with under three upgraded holders.
But one liar then had a healthy word flagged, in `TestAlibisOfMembersWhoWereNotMissingFlagNothing`, since such a replica hears the same from both. Restoring that takes longer would still have had no flag. We undid it.
Asking older neighbours about the lost holders is untried. It would give a liar that was away for a day the same hold on new replicas as on old ones.

**Cost.** A search for each refused record, and one more walk to the member's children. A liar that has stayed away for a day can flag the ranges that have lost two holders.

**Tests.** `TestWhatAMemberRestoresAfterADayAwayIsFlagged`. `TestKnownBugWhatAMemberRestoresAfterADayAwayIsLackingWithNoFlag` shows replicas that remember nothing.

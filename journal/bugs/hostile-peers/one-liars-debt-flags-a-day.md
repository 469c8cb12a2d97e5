# One liar's invented debt flagged a range for a day

**Found by** an independent, model-run test of [hostile voters](../../decisions/hostile-voters.md).

**How it showed.** One voter said that it owed five peers who never existed. After four naps, or a cut that left two replicas with only the liar, the range stayed `partial` for a day. If the liar also dated its doubt anew in each report, a gate there never granted again.

**Cause.** A re-formed set leaves out a report with a set that nobody else lists. It believed every report after 40 s, or at once if three had such sets, as honest ones do after a mass loss. The debt was then the honest peers' own, and invented peers answer no roll call.
A doubt also took the latest date that anyone reported, and a gate reads a later date as a new loss.

**Fix.** In those two cases, a report that names peers whom nobody else knows counts as a newcomer's: for its copy, but with no past. If its set is a true one, another member's past leads to it, through a voter or by a roll call. It is believed only where nobody else has a past.
A doubt's date moves only with a new debt, or on the word of two.

**What failed.** We first took only the doubtful sets off such a report. Its vote then closed the set before them, and with that went the only way to learn of a true successor. Dropping the rule of 40 s leaves a range that can neither renew nor re-form.

**Cost.** None was seen.

**What is left.** Two liars second each other, [except in a re-formed set](../cuts/lone-survivor-gives-no-past.md). One can name real members that are gone for good, if others list those too. A set that cannot re-form, and needs one liar's vote for 40 s, still owes what that lists.

**Test.** `TestOneVoterCannotFlagARangeForADayAfterNaps`, `TestOneReplicasFalseDebtDoesNotOutlastACut`, `TestOneReplicaCannotKeepAGateFromGrantingAfterACut`, `TestALiarsSetIsNotOwedBesideHonestSetsThatOnlyOneLists`, `TestAPeerWhoseSetsAreNotBelievedClosesNoSet` and `TestADoubtIsDatedAnewOnlyOnTheWordOfTwo`.

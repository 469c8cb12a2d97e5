# Keys that were never members signed admissions

**Found by** an independent, model-run test of earlier tests' leads.

**How it showed.** A client made three keys, signed a record and a resignation for each, and told the replicas. It then signed its own admissions
with them. Seven unchanged peers stored 60 of 60 posts of one author, at a rate of 3 an hour.

**Cause.** A table's list of evictions did two jobs: it kept an old record from coming back, and it named those who may still sign. A resignation
needs no proof for the first job, so it got none for the second.

The same list was read in three more places. The new test showed each: the keys' votes counted towards an eviction, sixteen of them
**banned an honest member**, and 2,048 pushed the true evictions out. A new resignation also renewed a true member's two minutes.

**Fix.** An eviction carries a *departure* only if the key was live in this table, with the place and time at which it left. Signers, voters and jurors
go by that. When the list is full, evictions without one go first, and only those with one are saved. A store from before the fix is told apart by its baseline,
which has only those that were in the table.

Two other ways in without a ping were closed. A pushed record that waited for its proof was admitted unasked if a join made it far; it is now left for a pull.
And a former member's census could bring a record for any far place; it must now be for the place that it had.

**Not taken.** Refusing slot numbers past the rate at the term's replica. Whoever has three signers can use one slot any number of times.

**Cost.** A peer that never saw a departed member asks its contacts about that signer.

**Left.** A hostile *member* can still name invented far records when it is pulled from. They last until two partners have lacked them.

**Tests.** `TestKeysThatNeverWereMembersNeitherSignNorVote`, `TestADepartedMemberSignsOnlyForAWhile` and `TestAPushedRecordIsNeverAdmittedWithoutProof` in
`internal/overlay`. The lab's modified clients try it as "signers that resigned without having joined": 24 of 24 posts got in before, at a rate of 4.

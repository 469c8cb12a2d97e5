# Posts get in without an admission

Still open. **Found by** the project's own documents.

**How it shows.** At a rate of 4, twelve posts get in through one replica's repair, three members of a gate, or two lying contacts of a term's replica. Two replicas have a third store a post under a false precedent.

**Cause.** Admissions are not stored, so repair cannot check them. A precedent stands in for one. A far replica knows a gate's members only from its contacts.

**Fix.** None was tried. Storing admissions would change the formats of disk and repair, and old posts have none.

**Expected to fail.** `TestKnownBugOneReplicaSpreadsPostsThatWereNeverAdmitted`, `TestKnownBugTwoReplicasForgeAPrecedentInPlaceOfAnAdmission`, `TestKnownBugThreeMembersOfAGateLiftTheRate` and `TestKnownBugTwoContactsOfAReplicaLiftTheRate`.

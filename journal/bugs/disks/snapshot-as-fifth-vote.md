# A snapshot could be a set's fifth vote on two sides

**Found by** reasoning, when [outvoting](../cuts/reformed-set-never-saves.md) was built.

**How it showed.** Four voters are silent, and a fifth starts at a new address. The rest outvoted the set with it and saved. If it is a snapshot, its original and the four can be a majority beyond a cut, and with sparse tables both sides can be whole. No run has shown both sides; the test shows the one that must wait.

**Cause.** A peer at a new address counts as a copy only until it is whole, which proves nothing where tables differ. And outvoting did not ask.

**Fix.** A peer that has changed its address, or met its own key elsewhere, says so for a day of running. Unless it has caught up on the range, it needs a vote to spare in outvoting, as a known copy does.

**Not taken.** A vote to spare for every restart among sparse tables would also cover stand-ins with no history, and bring back the stalls after twenty neighbours wake.

**Cost.** One optional field. In a large network, a range that loses four voters while a fifth moves waits for a sixth, or for a day. A restart begins the peer's day anew. Earlier releases do not send the field.

**What is left.** A snapshot [at its original's address](snapshot-at-the-same-address.md) is a restart in every bit, and still counts: `TestKnownBugASnapshotAndItsOriginalEachGiveASetItsFifthVote`.
We built a vote to spare for every restarted voter that has a history of the range. The twenty neighbours still saved, but a set that lost four voters while one restarted no longer did. That run, `TestASetThatLosesFourVotersWhileOneRestartsSavesUnderTheFlag`, is the snapshot's side with nobody beyond the cut.

**Tests.** `TestAVoterThatStartsAtANewAddressIsNoFifthVote`, `TestAReformedSetOutvotesWhatItCannotCloseAndStaysInDoubt` and `TestAPeerSaysForADayThatItMayHaveHadADouble`.

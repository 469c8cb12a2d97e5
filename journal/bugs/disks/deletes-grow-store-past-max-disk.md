# Saved deletes filled a store far past `--max-disk`

**Found by** an independent, model-run test of the operator's tools and the disk.

**How it showed.** A client with a limit of 1 MB deleted 700 long posts of another device. It then held 2.7 MB, and refused new posts.

**Cause.** A delete ends in an update that may use the reserve. That update also stored the plan of its rechecks, of about 4 kB, which stays for a day. Cutoffs did the same.

**Fix.** A plan is an optional part of its update (`Writer.IfRoom`), which is undone unless the store stays within 14/16 of its limit. So plans alone never stop postings or posts, and never make a store count as full.

**Rejected.** A second update for the plan. It would add a sync to every write, and a crash between the two would lose the plan.

**Cost.** A write that is saved while the store is over 14/16 full is not rechecked. A store that is overgrown already shrinks as its plans end, within a day.

**Test.** `TestSavedDeletesLeaveRoomForNewPosts` and `TestExtrasLeaveRoomForPostingsEvenInAnUpdateFromTheReserve`.

# Folders that were moved during a split left answers flagged

**Still open. Found by** an independent, model-run test that checked a record of requests under faults.

**How it shows.** During the second of two cuts, three of ten peers are stopped in turn and started on copies of their folders. After the heal every peer is back, yet up to half of the answers stay flagged. No answer is wrong.

**Cause.** A roll call does not end while three are unheard or have been put back to copies since the break.

**Why it stays.** A moved folder is the same, to its peer, as an old backup. Three old backups may have lost a post that they saved on their side, and leaving copies uncounted [gave wrong answers](two-backups-hide-posts.md).
A fellow's memory of stamps can show that a copy is old, but not that it is the latest: the original may have run on where that fellow could not hear it. No fix was tried.

The manual now says not to move a folder during a split, and the advice of `replicas_lost` names copies.

**Test.** `TestKnownBugThreeFoldersMovedDuringASplitFlagADay` is expected to fail.

# One stranger's visits flagged a member's searches

**Found by** an independent, model-run test of links.

**How it showed.** One socket with 13 keys opened 256 visits, listed 32 invented entries in each, and sent none. Nine of the member's ten searches were then `partial`, and no other visitor got in.

**Cause.** The requests of a visit came out of the share for the peer's own searches, whose queue is first come, first served. Visits were bounded by key, and keys are cheap.

**Fix.** Every call that a visit causes comes out of the share for spare copies, which yields to all others. The mark travels in the context, so it also covers the lookups and the questions about the visitor's absence, of which one visit can cause over thirty.
A host's visitors count as one. Members that the replica remembers as lost are exempt from both, since they may hold the only copy of a post.

**Rejected.** Ending a visit whose fetch brings nothing: a stranger would send one real entry each time. A fixed ration of calls: it would slow the healing of a long cut while the upload stood idle.

**Cost.** On a peer that is short of upload, spare copies are dropped later, and visitors from a far side that it never knew wait behind other repair. Peers behind one address share 20 visits a minute at each replica.

**What is left.** Thirteen hosts can still take all 256 places.

**Test.** `TestAStrangersVisitsLeaveRoomForSearchesAndOtherVisitors`.

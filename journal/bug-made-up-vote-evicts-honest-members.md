# One made-up vote made restarted members leave the ring

**Found by** an independent, model-run test of guards.

**How it showed.** One member of ten answered each exchange with the asker's eviction, on the vote of a key that was no member. After a quick restart of the other nine, all left the ring, again and again. Steady members took a break each time.

**Cause.** A peer counted no votes against itself in a reply, since its view might be too old to know the voters, and believing was thought to cost only a new record. It also cost a break, and for 30 s after a start its place.

**Fix.** It believes in its eviction if enough of the voters are members in its view, or were until it evicted them, or once two members have shown it. Until then it keeps its record, so that a true eviction is not forgotten before it has been heard twice.
Just after a split it believes as before, since it has had a break anyway and stays in the ring.

**Rejected.** Asking for one vote that counts. The liar's own would do.

**Cost.** A member that newcomers have evicted learns of it one exchange later.

**What is left.** Two members together can still do it. They could also say that they have forgotten the peer, which takes no votes at all.

**Test.** `TestAMemberBelievesInItsEvictionOnVotesThatCountOrFromTwoMembers`.

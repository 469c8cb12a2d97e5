# One made-up vote made restarted members leave the ring

**Found by** an independent, model-run test of guards.

**How it showed.** One member of ten answered each exchange with the asker's eviction, on the vote of a key that was no member. After a quick restart of the other nine, all left the ring, again and again. Steady members took a break each time.

**Cause.** A peer counted no votes against itself in a reply, since its view might be too old to know the voters, and believing was thought to cost only a new record. It also cost a break, and for 30 s after a start its place.

**Fix.** It believes in its eviction on the word of three members, as in any other. Voters count if they are in its view, or were until it evicted them, and so do the members that show it the eviction. Until then it keeps its record, so that a true eviction is not forgotten before it has been heard often enough.
Just after a split it believes as before, since it has had a break anyway and stays in the ring.

**What failed.** We first believed any two members that showed it. Once the lab's misleaders played the trick, two of them kept every answer flagged and a post pending, in `TestNoTwoBehavioursTogetherBreakAPromise`.
Asking for one vote that counts would not do either, since the liar has one.

**Cost.** A member that newcomers have evicted learns of it up to two exchanges later.

**What is left.** After a start or a pause, the first partners to answer can say that they have forgotten the peer, which takes no votes. Two of them can so make it catch up, once.

**Test.** `TestAMemberBelievesInItsEvictionOnlyOnTheWordOfThreeMembers`.

Partly replaced by [the rule that only a majority goes on](../../decisions/majorities.md): a small side now saves only if it retires the rest.

# What the small side of a long cut had saved was erased after the heal

**Found by** an independent, model-run test of faults that last days, in virtual time.

**How it showed.** Three of fourteen peers were cut off for 25 hours. They started over and saved 30 posts and 30 deletes. After the heal, whole answers lacked up to 13
of the posts and showed deleted ones. Ninety minutes later the missing entries were on no disk.

**Cause.** Repair only pulls, from members of a set's history or of a roll call. The eleven had neither for the three, so where none of those was a replica, nobody copied from them.
The sweep then took three answers without `partial` as proof that the replicas lacked nothing. That is their word about what they know of, and compares nothing.

**Fix.** A holder now *visits* the replicas, and each compares the holder's copy with its own.

- A spare copy is dropped only where three replicas have shown that they hold every entry or a later version. Records that they have moved go once three of the child have them.
  The other places that drop were right already: a drain goes by a quorum's references, and claims lapse.
- A peer visits every set that it has entries for when it is back from a day away, or meets those whom it gave up on. A note in its store carries that over a restart.
  At first only a peer that had itself started over did so. In one run of twenty, the third of a side had borrowed from the other two instead, and their two visits were too few. Borrowers now take that date from their lenders.
  Such a peer could still join the others with no break and no memory of them, so on a side that has started over a view that fills is reason enough.
- A replica marks the range `partial` from the first entry that it takes until a lease's time after the last. That alone left a moment in which one replica copied, and its fellows
  served part of that unflagged. So the first gap that a long-lost member shows also flags the range, once.

**Whom to believe.** A stored entry shows its author's signature but not its admission, and a small side's admissions are signed by that side alone. So whoever is copied from can bring posts
beyond the rate. The options were:

| Take entries from | Why, or why not |
|---|---|
| any visitor | Any peer could lift the rate for any term. |
| three visitors within a roll call's reach | Three hostile members could do so at will. And it loses a side's posts for most terms in a network of over 32. |
| nobody, but admit each record anew | A claim needs the author's key, and the author's device may be gone. |
| members that were seen to be away for a day | Chosen. One is enough where it was a replica or standby. Elsewhere three must show a gap in the same shard. |

Three hostile members that stay away for a day are the same, to everyone else, as three that were cut off. Any fix must believe both or neither, and a saved post comes before the rate.
Their say ends a day after their return. A replica that joined since takes the word of four of its sixteen neighbours for the absence.

**Cost.** Two new methods. Peers of earlier versions do not answer them, so spare copies stay until three of a set are upgraded. A return costs a comparison with each replica of each range held.
An entry that nobody may take stays on its holder's disk, with the rest of its shard.

**Tests.** Those in `internal/node/return_test.go`. The first, `TestWritesFromTheSmallSideOfALongCutAreKept`, is the case that showed it.

**What cannot be fixed.** While the cut lasts, each side answers without the other's posts and without a flag. Every message that a side sees is the same as if the other were gone for good.
So either flags never end after a true loss, or they end here too. The same holds for the seconds between the heal and the first visit.
`TestKnownBugACutOfOverADayHidesPostsUntilItHeals` shows it.

**Far ranges, and a side that loses two of three.** At first a side's posts stayed on its own disks in ranges over 128 places from it, and wherever fewer than three of its members returned.

- Only a member's neighbours remember it. So a replica that finds no memory around the range now asks around the visitor's own place, again for the word of four.
  A side of eight among 280 peers then brought a post to the far side of the ring, in 3 runs of 3. Without that the post was not found.
- Members of a side that has started over now sign for each other, and keep that on disk. One lost visitor with the signatures of two other lost members counts as three, since
  a saved post must outlast two crashes. A signature has the date of the start over, and counts only for an absence that began before it.

Believing any one lost member would have been simpler, and would let one key lift the rate for every term. So would believing one that left at the same time as two others, in a network where members leave all the time.

That costs a third method, and up to four signatures in a visit. Three hostile members that stay away for a day can now bring posts to any range, not only within 128 places. So can three whose neighbours include four liars, as three members of a gate already can.

**Posts that were never admitted.** A former replica or standby that is back after a day can still bring those to the ranges that it held. No rule over today's entries can stop that and keep saved posts.
Take a post that three replicas acknowledged, of which two then crash and the third is away for a day. Take a replica that stays away for a day and invents a post. Both return with the author's signature and nothing else,
and nobody else has ever seen the post. These were weighed:

| Rule | Why not |
|---|---|
| Take only posts dated before it left | A liar dates them back. And a member that went on with two newcomers has saved later ones. |
| Keep each post's admission beside it | That adds three or four signatures to every posting, and a change of format. A day later the signers may all be gone, and a side's own were never the gate's. |
| Have the gate admit it anew, without the author | The post would take a slot from what the author writes today, and a day's backlog would be flagged for a day. |
| Take only posts that their author's shard knows | [Built and removed](../hostile-peers/posts-without-admission.md#one-replicas-repair-no-fix-keeps-every-saved-post). A liar brings them there too. |

`TestKnownBugAReplicaThatIsBackAfterADayBringsAPostThatWasNeverAdmitted` shows it. The other tests are beside it, in `internal/node/farside_test.go`.

**Still not delivered, but not erased.** Outside the ranges that its members held before, a side's posts stay on its disks and are not found

- if under three of it are earlier members or [have joined the rest](small-side-with-newcomers.md), or only its newcomers hold the post;
- if their neighbours have lost 256 others since, or the sides merged under an earlier version;
- where a term was handed over during the cut and under three return, since nothing signs a hand-over.

`TestKnownBugWhatTwoMembersSavedWithANewcomerThatIsGoneIsNotFoundAfterALongCut` shows the first.

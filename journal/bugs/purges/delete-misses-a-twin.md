# A draft got two ids, and the delete of one left the other public

**Found by** a tester's check of recorded histories. It is new with [the leap](lost-purge-returns-and-deletes-later-posts.md), but a cancelled purge did the same.

**How it showed.** After a loss, an offline phone took a backdated draft, and a laptop published the same draft in the leap's epoch. The phone's delete of its own id was `saved`, and the post stayed. A device whose delete was pending could even publish the twin itself.

**Cause.** A pending post yields to its twin, but the delete that takes its place did not look for one.

**Fix.** The member's delete of a post that its device had not saved reads the author's announcements, and deletes the twin in each one's epoch before it is `saved`. It does not if an ended purge covers the post, since what is published after that is another post. A draft whose delete is pending here keeps its id.

An app's pending post never looked for its twin, since its peer cannot sign one. But the twin's id needs no signature. Such a post is now held as `purge`, where it made a second post.

**Not chosen.** Giving up the leap's new ids, now that a post can be [exempt](posts-that-cannot-leap.md). It would remove this kind of bug and 150 lines. But whoever has kept the lost cutoff could then delete every post that is backdated after a loss.

**Cost.** One more read for such a delete.

**What is left.** The two devices still name two ids until the first is online. A twin that is signed before the delete arrives, and written after its look, stays. So does an app's.

**Tests.** `TestTheDeleteOfAPendingDraftTakesWhatAnotherDeviceHasMadeOfItAfterALoss`, `TestACancelledPurgeDoublesNoAppsDraftThatIsPendingElsewhere`.

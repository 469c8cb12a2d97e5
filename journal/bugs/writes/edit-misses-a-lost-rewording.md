# After a loss, an edit brought back a post that had been reworded and then deleted

**Found by** a tester, who was trying to break [the fix for offline edits](offline-edit-revives-deleted-post.md).

**How it showed.** The phone reworded a post, so that it kept none of its words. The laptop, which was offline and knew only the first text, edited it later. A third device deleted it, and the author's shard was lost. When the laptop returned, whole answers showed its text.

**Cause.** The tombstone lies only under the new words. The old word has the retraction that the rewording left, and the job heeded a trace only if it superseded its own edit. But an earlier edit that the job does not know matters too, since it leads to other terms.

The same mistake had three more forms, which the test showed or which were seen while fixing it:

- With no delete, the rewording stayed under its own words beside the laptop's text. So it did if it had kept the old word, where its trace is a whole edit.
- An edit that is made online under the flag has not waited, and asked no terms at all.
- The second of two pending edits asked the words of the first, which have no trace yet.

**Fix.** An edit whose admission has met a loss or a doubt, or that has waited, asks the words of the last version that is not itself pending. It meets any write there that it does not know, and for a retraction it first asks the ring. It also does so if the shard has some older version, since the later ones may be what is lost.

**A wrong guess.** The first form heeded only retractions. A delivery was thought to meet a displaced edit under any of its words, but it looks only at what the author's replicas show.

**Cost.** Under a flag or a loss, each edit takes two or more further reads. One whose post another device has reworded takes a pass of the ring, and under a flag waits for its end.

**Later.** We found [a post whose known words have a gap too](edit-revives-a-vanished-post.md). Testers found two more ways round this fix: [a word that is silent](edit-takes-a-silent-word-for-no-trace.md), and [several writes in a row](offline-writes-leave-old-text-after-a-loss.md).

**Test.** `TestAnEditMeetsWhatFollowedARewordingThatItsShardHasLost`, in virtual time. The tester's runs of processes were not repeated.

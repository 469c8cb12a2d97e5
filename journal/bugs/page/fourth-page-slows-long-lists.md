# Beside two liars, a long list stayed flagged and lacking

**Found by** the project's hand-over schedules. Seeds 3023, 3030 and 3031 failed their audit with `saved write lost`, after [the rule of four](../hostile-peers/three-liars-give-a-whole-answer.md).

**How it showed.** Two replicas of many of a busy term's shards forged. Later pages of the audit were flagged, and lacked a post.

**Cause.** Nothing was lost: in the traces, the holders of the post's lane list it. A rival lane had marked it, as one with many tombstones marks all that it lacks.
Asked for the proof, four of the rival's holders had none. But a mark without a proof ended only with five pages, which beside two forgers are all that there are.
In 3023 the last standby was slow. In 3031 it had answered, but the read ended before it was late, and standbys counted only from then on.

**Wrong guess.** We had blamed new children's standbys for having no copy. A standby holds a stretch of the ring, so it has a child as soon as the replicas do.

**Fix.** Four sure pages without the tombstone end a mark, since one of them is honest. Standbys count once every replica has had its say. They are asked as soon as two replicas have failed or are known to lie, which spares a wait at each level.

**Cost.** Four liars of a marking shard can keep quiet about a tombstone with no flag. Four could already show a deleted post.

**What is left.** At fa81b2c8, seed 3030 fails in another way. Its term has 64 lanes beside two replicas that show deleted posts, and three pages of the audit use all of their 1.75 s and are flagged.
The reader's upload is the likely limit. [Counting its queue](../cuts/follows-lose-results.md) left two such pages. The seed passes at later commits, whose runs differ. [A later entry](../load/paging-spends-the-upload.md) has the cause.

**It is back, with [lanes that last](../../decisions/lanes-that-last.md).** The same schedule now ends with 24 lanes, and one of three runs failed its audit with flagged pages that lacked posts.
A page asks seven holders of each lane, then asks for the proofs of marks, and then reads every lane again because a deleted post has left the page short. Those are some 500 requests, which take the reader's whole 2 s of upload.
A flagged page makes the next one ask for its results again too, so the walk does not recover. Asking each lane for more at first (a wider margin; an eighth or a quarter more) did not help: six of nine runs failed.
Not tried: to go on from each lane's own floor after a dispute, or lanes that divide an epoch by date.

**Tests.** `TestTwoLiarsInManyLanesLeaveLongPagesWhole`, which passes since [a later fix](../../decisions/reading-beside-lanes.md), and the last transcripts in `standbys.txt` and `patience.txt`.

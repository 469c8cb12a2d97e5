# Two hostile replicas and one crash lose a post, or flag a word

Still open. **Found by** the project's own documents.

**How it shows.** Two acknowledge and drop a post. The third stores it and crashes before its fellows have copied it, and the writer leaves. Whole answers then lack it. Two that refuse every copy, and a crash, leave the word flagged four minutes later. Two that invent lanes while a third is away and the others restart leave 45 such hand-overs behind, and a search finds none of 3 posts, under a flag.

**Cause.** Those are three faults among five. A post is saved on three acknowledgements, and nothing proves that one is backed by a disk.

**No fix exists within the promises.** Each case looks, to every honest peer, like one that must go the other way.

- *The lost post.* The writer has three acknowledgements and two silences, as when two replicas have crashed. It must say `saved` then. The reader has four pages without the post and one silence, as after any one crash.
  To flag that would flag every shard with a sleeper. A proof of storage would not help, since the two can make it and then drop the post.
- *The flag.* The honest two see two fellows that list entries and fail to send them. If those were honest, a post could have been saved on them and the crashed peer. To end the flag would then hide it. A failed copy proves no lie.
- *The scattered word.* Demanding a post in each old lane, as for [ranges](two-inventors-and-a-fault.md), would stop the test's empty ones. But the inventors can plant those posts, and fifty are within one identity's rate for a few minutes.
  The lanes are then just what a true flare leaves, and must be copied. It would also risk a true chain of lanes with an empty link, so it was not built. The answers are flagged, not wrong.

**Expected to fail.** `TestKnownBugTwoReplicasAndACrashLoseASavedPost`, `TestKnownBugTwoReplicasAndACrashKeepAWordFlagged` and `TestKnownBugTwoReplicasAndACrashScatterAWordForGood`.

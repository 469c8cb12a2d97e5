# Two hostile replicas and one crash lose a post, or flag a word

Still open. **Found by** the project's own documents.

**How it shows.** Two acknowledge and drop a post. The third stores it and crashes before its fellows have copied it, and the writer leaves. Whole answers then lack it. Two that refuse every copy, and a crash, leave the word flagged four minutes later. Two that invent lanes while a third is away and the others restart leave 45 such hand-overs behind, and a search finds none of 3 posts, under a flag.

**Cause.** Those are three faults among five. A post is saved on three acknowledgements, and nothing proves that one is backed by a disk.

**Fix.** None was tried. For the inventions, see [what was](bug-two-inventors-and-a-fault.md).

**Expected to fail.** `TestKnownBugTwoReplicasAndACrashLoseASavedPost`, `TestKnownBugTwoReplicasAndACrashKeepAWordFlagged` and `TestKnownBugTwoReplicasAndACrashScatterAWordForGood`.

# One holder showed an old name from a sibling shard

**Found by** reading the code, and shown in virtual time. It was not tried on real processes.

**How it showed.** `dan0` had become `danzzzzzzzz`, which ranks below a full page for `dan`. One hostile holder of another child of that prefix sent the old profile, and a whole answer showed it.

**Cause.** A full page of people marks each nearer result that it lacks, but only those that the reader had when that shard's read ended. The liar's shard was read at the same time and answered later.

**Fix.** Such a page also counts as one that has left out its marks, and those are held against the results once all reads have ended.

**Cost.** A round of proofs when such a page lacks a result's newest version.

**What is left,** by reading. Like any such page, it says nothing of ranges that its shard has handed over. So a child's liar may show an old name until the parent has drained the new one into the child. That was [fixed later](../writes/undrained-rename-shows-old-name.md).

**Test.** `TestAHolderOfOneChildShowsNoOldNameOfAnother`.

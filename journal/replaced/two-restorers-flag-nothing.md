Replaced by [copying from returners](../decisions/copying-from-returners.md), which leaves nothing to await.

# Two survivors of a side of three had nothing flagged

**Found by** an independent, model-run test on 24 processes.

**How it showed.** Three members retired the rest and saved 24 posts. One crashed, and the cut healed. Whole answers lacked seven of the posts for 152 s. With one survivor or three, they were flagged.

**Cause.** The rule of three was written twice: three restorers, or one with the alibis of two missing members. Two restorers with one such alibi met neither.

**Fix.** A replica keeps the missing signers, and counts them together with the restorers.

**Cost.** Two liars need only one such signer to flag the shards of those who miss it.

**Test.** `TestWhatTwoOfThreeRestoreIsFlagged` fails without the fix.

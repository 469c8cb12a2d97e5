# An edit brought back a deleted post of which no trace was left

**Found by** our own reading, after [the fix for lost rewordings](edit-misses-a-lost-rewording.md).

**How it showed.** A post's author's shard and its only word were lost, with its delete. A laptop that still had the receipt edited it, and whole answers showed the new text.

**Cause.** A word that had a gap too was not waited for, so no trace at all passed for no later version.

**Fix.** If neither the author's shard nor a known word has any version, the edit waits out a flag, and under a loss asks the ring. If that shows nothing either, it is held as `lost`, like a post that every shard has lost. Cancelling it only drops the edit.

**Cost.** Such an edit takes a pass of the ring, and a question if the post was only lost. An app cannot confirm it.

**Test.** `TestAnEditDoesNotBringBackAPostThatAllItsKnownShardsHaveLost`.

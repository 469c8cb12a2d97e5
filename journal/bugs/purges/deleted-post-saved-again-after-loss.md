# After a loss, a deleted post was published again and called `saved`

**Found by** a tester. The sixth release has it too.

**How it showed.** An author's phone saved a dated post and deleted it. The seven holders of her shard died, and the loss was accepted. Her laptop sent the same draft, as a repeated import does, and got `saved`. The text was public again by its id and under `from:`, while a whole answer for its word lacked it.

**Cause.** Only the author's shard was asked for other versions of a post. The word's replicas had the tombstone, and acknowledged the write, as they do any that is superseded. The first text of an edited post came back in the same way.

**Fix.** When a dated or retried post's admission names a loss, the device reads its id under its words, until one is whole. It takes on a tombstone or an edit that it finds, as it would one from the author's shard, and so puts that back there. A retraction names no text, so for that it [asks every range](../../decisions/strays.md).

**Cost.** One more read for such a post. It waits while all of its words that have no loss are flagged. A tombstone that is put back takes a slot, and until it has one the post is `pending`, and not yet `deleted`.

**What is left.** A delete is still missed if all of the post's words have lost it too, or the post has none (`TestKnownBugAnImportBringsBackAPostWhoseDeleteAllItsShardsHaveLost`). No member can tell that draft from a new one, and refusing both would bar most imports in a small network. The deleting device's [late looks](lost-delete-is-not-looked-for.md) now delete it again. A delete is also missed if it is that of another text of the same moment, which `unless_deleted` is meant to heed: nothing leads from a moment to its words.

**Test.** `TestADraftWhoseDeleteOrEditItsShardHasLostBringsNoTextBack`.

# A fetch by id said that a saved post did not exist

Found by an earlier model-run check.

**How it showed.** While some peers were off, new members made their first posts. Those were `saved`, and a search found them, but
a fetch by id gave a whole answer with no result.

**Cause.** An id leads to its post through the author's card. The author's replicas published that in the background, so nothing
tied it to the receipt, and a reader took "no card" for "no post".

**Fix.** The writer delivers the card beside the post, and the post is saved only once the card is. It remembers in memory whose cards it has
saved. The replicas still publish cards too, for writers of earlier releases.

**Rejected.** Flagging every answer that finds no card would flag each unknown id for ever. The reader cannot find the author's shard without the card,
since that is placed by the key and the id has only its hash.

**Cost.** One more shard is written, in parallel, for an identity's first post after each start of its peer. That post stays pending
while the card's replicas are away, though its receipt may show a quorum for every term.

**Test.** `TestASavedPostIsNeverSaidNotToExist`.

# Repeating a cancel published the post

**Found by** an independent, model-run test of the write path.

**How it showed.** The cancel of a partly sent post said that its delete was pending. The same request again said `cancelled`, and the post was published.

**Cause.** A post and its delete have one pending id, so the repeat withdrew the delete that the first had made. The other way round, a repeated cancel of a delete cancelled the post that the first had restored.

**Fix.** A delete that a cancel has made is marked so on disk, and a cancel only waits for it. A restored post is listed with `.again` after its id. We did not give every delete an id of its own, since callers match deletes to posts by that id.

**Test.** `TestARepeatedCancelPublishesNothing` and `TestARepeatedCancelOfADeleteLeavesItsPost`.

# A stranger could keep a hot tag's posts pending

**Found by** an independent, model-run test of guards.

**How it showed.** A client wrote 4,200 profiles to the position at which one of a tag's lanes would lie. When the tag flared, that lane's quarter of 1,300 posts stayed `pending` for good.

**Cause.** The [false home](../writes/false-home-erases-profile.md) split. The lane took any hand-over at its position for its own and redirected each post by it, and the writer could not follow.

**Fix.** A shard heeds only its own hand-overs, which also frees the lanes that were stopped. A false home no longer splits.

**Cost.** None.

**Test.** `TestAFalseHomesHandoverStopsNoLane`.

# After a loss, an app's purge was saved and missed its backdated posts

**Found by** our own reading, as [strays](../../decisions/strays.md) were built.

**How it showed.** An app purged, and backdated a post, which got epoch 1. Its shard was lost. Its next purge got epoch 1 again, was `saved`, and left the post under its word.

**Cause.** An app's peer can delete only what the cutoff implies, and that is signed before any post is listed.

**Fix.** Under a loss, an app's cutoff takes the epoch after that of [the gap's leap](lost-purge-returns-and-deletes-later-posts.md), which lies above those of lost purges.

**Not chosen.** Listing the posts first, as a member's purge does. The strays take a pass of the ring, and a gateway has 20 s to prepare a write.

**Cost.** Such a key has about 590 epochs left.

**Test.** `TestAnAppsPurgeTakesThePostsOfALostEpoch`.

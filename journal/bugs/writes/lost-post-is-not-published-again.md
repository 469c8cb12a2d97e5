# Importing a backup of lost posts published nothing

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The network had lost an author's posts. On the peer that had made them, `murmur import` said `imported 10 posts`, and none was found.

**Cause.** The peer asked the author's shard, was sure that the post was not there, and still returned its old receipt.

**Fix.** A new request for such a post writes it again. A repeat by `request_id` does not, since the post's delete may have been lost with it.

**What is left.** If only a word's range has lost the post, its author's shard vouches for it, and nothing is sent.

**Test.** `TestALostPostIsPublishedAgainWhenAsked`.

# A public post was called `deleted`

**Found by** an independent, model-run test of imports, in two ways.

**How it showed.** A post was cancelled on one device and imported on another. The first called it deleted, so its own import did not count it, and a take-back left it public.
And a repeat of a saved post with `unless_deleted` said `deleted` once another post of that second was.

**Cause.** A cancelled receipt was final, though a cancel concerns one peer alone. And `unless_deleted` was applied before any look at the post itself.

**Fix.** A cancelled receipt is checked against the author's shard, as a saved one is. If the post is there, the peer sees it through and has a saved receipt.
`unless_deleted` holds back only a post that has not been made: no repeat of a request, no post that is saved or pending here, and none that the author's shard has.

**Cost.** One read for a cancelled post's receipt, and for a post that is held back. Offline, the peer still says `deleted` of what it cannot know.

**Tests.** `TestAPostThatWasCancelledHereAndSavedElsewhereIsNotCalledDeleted` and `TestAnotherPostsDeleteDoesNotMakeALivePostsRepeatSayDeleted`.

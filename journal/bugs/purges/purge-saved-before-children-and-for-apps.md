# A purge was saved while a post showed, if it was an app's or its shard had split

**Found by** reading what [an earlier fix](purge-ends-before-its-holders.md) had left. It was a known issue with no test.

**How it showed.** In a test in which the holders' duties stall, a word showed a post 10 s after its purge was `saved`.

**Cause.** The last sweep asked only the home of the author's shard for unfinished deletes. An app's purge had no sweep at all, and was `saved` with its cutoff.

**Fix.** The sweep asks every shard that its listing has read. A post goes from listed to unfinished to finished, and the listing comes first, so a child need not read the recalls beforehand.
An app's purge is an order like a member's, which begins at its cutoff. That implies each post's tombstone, so the peer needs no key. It is `pending` until the sweep has ended, and outlasts a restart. Sending the same signed write again tells how far it is.

**Not chosen.** A 503 until the posts are gone keeps the old documented answers, but calls every purge a failure at first. Leaving out the 10 s before the sweep would let a post that is on its way to a child pass.

**Cost.** An app's purge takes 10 s or more. A peer sees 512 through at a time, of which one key can take half. The request for unfinished deletes names a shard, where it named an author.

**Tests.** `TestAPurgeFinishesTheDeletesThatAChildHasBegun`, `TestAnAppsPurgeIsSavedOnlyOnceItsPostsAreGone`.

Replaced by [lent slots](../../decisions/late-terms.md), which need no author.

# Posts of the first release lacked the newer spellings

This fixed it for each post whose own peer was upgraded. **Found by** the project's own documents.

**How it showed.** `obrien` found a new post with "O'Brien", and not one that the first release stored. The answer was whole.

**Cause.** The second reading adds terms when a post is published, and nothing indexed a stored post again.

**Fix.** A receipt names the terms that its post reached. At a start the peer lists the saved posts that lack one, and delivers each there with a new admission. The receipt then names them, so no other state is kept.

- *Deletes.* The first release's went only to the terms of then. So a quorum of the author's shard must first be sure that it has no tombstone. A later delete goes to all terms, and wins in either order.
- *The rate.* It takes slots only in a period's last 5 s, and only until half of the period's are used. It is not in the outbox, so it is not pending and cannot be cancelled.

**Cost.** A read of the receipts at each start. At most 16 posts a period are seen to. In those last seconds a burst of over half of the rate is refused, with a `Retry-After` of 5 s at most.

**What is left.** A post whose peer never runs this release, or has lost its folder.
Only the author can get an admission. We weighed letting the author's replicas sign for old posts, and did not build it: a term's replica cannot tell an old post from a backdated one,
so any three neighbours could draw a key that lands on them and publish without a rate. That is what the gates are there to prevent.

Six real processes, upgraded from the first release, found the old post within 25 s, and not one that another device had deleted.

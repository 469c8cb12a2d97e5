Partly replaced by [ordering purges and posts by numbers](../../replaced/purges-by-numbers.md).

# A peer that was sure of a wrong time left without deleting its posts

**Found by** an independent, model-run test with shifted clocks, in three ways.

**How it showed.** `leave` said that it had deleted no posts, or too few, and erased the secret. Two slow clocks had confirmed each other offline, or a virtual machine had just resumed, or a fast majority had been put right.
In the last case a delete of a saved post also got 404.

**Cause.** [The fix for slow clocks](slow-clock-leave-keeps-posts.md) covered only a clock that knew itself to be in doubt. Any other fixed `until` for good, and the purge neither listed nor deleted anything dated later. A tombstone dated ahead was taken to have no post.

**Fix.** None of these rests on the clock now.
- A leaving lists from the top, and deletes every post that it finds or knows. Replicas flag their pages for a reader whose time lags, so it cannot end while its clock is slow.
  Once such a listing is whole, a cutoff that is over 2 s from the present is made anew, so that it stops what was pending on other devices.
- A purge of all notes the latest date of its own peer's posts, and deletes those up to there. It lists other devices' only below `until`, since it must spare their later ones.
- Any other purge first shows the peer's time to the author's replicas, and gets a 503 if three say that it lags.
- A delete that is dated ahead gets 404 only if the peer has no receipt, and the author's shard surely has no such post.

**Rejected.** Dating every purge anew once its clock has been checked. A virtual machine that was stopped after the order reads the same as one stopped before it, and the purge would then take later posts.

**Cost.** A purge takes one more read, and offline waits 1 s for it. A leaving that had to wait also takes the posts that other devices made meanwhile. A delete of a post that is dated ahead waits until that date, and its purge refuses the peer's new posts so long.

**What is left.** A purge of all that is taken offline, by a clock that is confirmed and slow, spares other devices' latest posts. The secret stays, so it can be run again. `TestKnownBugAnOfflinePurgeByAResumedMachineSparesAPostOfItsPause` is expected to fail.

Posts that a fast majority has saved also keep their words flagged until their date, once the clocks are put right, and a newcomer's copy stops at them. No peer can tell them from posts that an author has dated ahead to stay on top.
Passing over them would make an answer or a copy whole without a saved post, and taking them would let any hostile replica plant such dates. That was reasoned, not built. `TestKnownBugPostsOfAFastMajorityFlagTheirWordsUntilTheirDate` shows the flag.

**Tests.** `TestLeavingSparesNoPostThatIsDatedAfterIt`, `TestAPurgeByAResumedMachineSparesNoPostOfItsPause`, `TestAPurgeTakesItsPeersPostsThatAreDatedAfterIt` and `TestADeleteReachesAPostThatIsDatedAfterThePresent`.

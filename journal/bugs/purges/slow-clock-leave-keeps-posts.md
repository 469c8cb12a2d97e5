Partly replaced by [ordering purges and posts by numbers](../../replaced/purges-by-numbers.md), which also signs an offline post anew.

# With a slow clock, `leave` deleted nothing and erased the secret

**Found by** two independent, model-run tests, of recorded runs and of the clients.

**How it showed.** A device whose clock was an hour slow restarted with no connection. A delete got 404, a profile lost to an older one, and `leave` succeeded with every post still up. With `--key` the last hour's posts stayed even online.

**Cause.** Until a peer has answered, the network's time is the device's own. A purge fixed its `until` from that for good, and an app's purge from the caller's clock.

**Fix.** A write that is accepted then notes the moment, which the clock can date once it is confirmed: by the time that has passed, or across a restart by the wall clock. A purge bars the identity's posts and waits for that, and then covers at least every post that its peer knows.
A profile is signed anew with a higher version if the clock was slow. A delete is called impossible only by a confirmed clock. An app's purge gets its `until` from the peer.

**What is left.** A post that is made then keeps the wrong date, since its id holds it. One that is dated ahead waits unsent until that time, and can be cancelled.

**Why it is not dated anew** (reasoned, not built). The receipt has given out the id. Another device could delete that id while the post shows under a new one, and a reply that names it would point at nothing.
A restored backup would date it a little differently, and so publish it twice, or again after its delete. An app's post cannot be signed anew at all. Refusing posts until the time is known would end posting offline after any restart.
That is the whole choice: the reply must name an id, the id holds the date, and an offline peer has no other date to give. The date is wrong either way, or the reply is, or there is none.

**Test.** `TestASlowClockSparesNothing` and `TestAFastClockTakesNoLaterPost`.

**Expected to fail,** for what is left: `TestKnownBugAPostMadeOfflineKeepsAWrongClocksDate`.

# With a slow clock, `leave` deleted nothing and erased the secret

**Found by** two independent, model-run tests, of recorded runs and of the clients.

**How it showed.** A device whose clock was an hour slow restarted with no connection. A delete got 404, a profile lost to an older one, and `leave` succeeded with every post still up. With `--key` the last hour's posts stayed even online.

**Cause.** Until a peer has answered, the network's time is the device's own. A purge fixed its `until` from that for good, and an app's purge from the caller's clock.

**Fix.** A write that is accepted then notes the moment, which the clock can date once it is confirmed: by the time that has passed, or across a restart by the wall clock. A purge bars the identity's posts and waits for that, and then covers at least every post that its peer knows.
A profile is signed anew with a higher version if the clock was slow. A delete is called impossible only by a confirmed clock. An app's purge gets its `until` from the peer.

**What is left.** A post that is made then keeps the wrong date, since its id holds it. One that is dated ahead waits unsent until that time, and can be cancelled. A profile that an app has signed keeps its version.

**Test.** `TestASlowClockSparesNothing` and `TestAFastClockTakesNoLaterPost`.

**Expected to fail,** for what is left: `TestKnownBugAPostMadeOfflineKeepsAWrongClocksDate`.

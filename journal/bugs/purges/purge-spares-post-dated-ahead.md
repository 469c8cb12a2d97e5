# A post that a fast clock had dated ahead outlived a purge

**Found by** an independent, model-run test of the fixes to writes.

**How it showed.** It was published after `delete --all`, and kept `leave` waiting for good.

**Cause.** Only a purge that was itself ordered with an unconfirmed clock cancelled such posts.

**Fix.** A purge without an `until` cancels the unsent posts that were accepted before it and dated ahead, and `leave` cancels all that it does not cover. Such a post now leaves one second before its date, not two, so that `leave` covers whatever has left.

**Test.** `TestAPurgeTakesAPostThatAFastClockDatedAhead`.

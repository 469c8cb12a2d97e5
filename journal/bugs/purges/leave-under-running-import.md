# `leave` succeeded under a running import

**Found by** an independent, model-run test of imports and the page.

**How it showed.** While `leave` waited for the rate, the import published more posts with the key that was then erased, and the rest with a new `default`.

**Cause.** Nothing kept the identity from writing between the purge and its removal, and the import named it by a name that is made anew on first use.

**Fix.** `leave` orders its purge with `leave`, which refuses the identity's posts and profiles, across restarts, until it is removed or the purge is cancelled. The command looks at the purge again before it erases the secret. `as` may be a key, and an import acts as the key that it began with.

**Test.** `TestAnIdentityThatIsLeavingCanWriteNothing`.

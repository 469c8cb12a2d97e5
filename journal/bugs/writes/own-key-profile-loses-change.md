# Two edits at once with an app's key lost one

**Found by** an independent, model-run test of the clients.

**How it showed.** Both were `saved`, and in half of 40 rounds the profile had only one.

**Cause.** Nothing held the profile still between `prepare` and the write.

**Fix.** The reply to `prepare` names the version that it builds on. The write takes the author's turn, and gets a 409 if that is no longer the newest; `WithSigner` then prepares again. A note of 21 bytes tells a repeat from a write that came too late.

**Cost.** The peer cannot sign such an edit anew, so it is refused with a 503 while the profile cannot be read, and the pending edits that it builds on cannot be cancelled before it.

**Test.** `TestAnAppsEditsAtOnceAreBothKept` and `TestAnAppsEditIsSafeToRepeatAndHoldsWhatItBuildsOn`.

# The page published mutes that its question had not counted

**Found by** an independent test, as a lead from reading the code.

**How it showed.** The page asked "Anyone can then read these 1 key". Another program muted a second key, and **Publish** went on with both.

**Cause.** The question counted the mutes that the page had loaded, and the request took those that the peer had by then.

**Fix.** The page begins a change, which fixes its keys, and makes it only if the member has agreed to them all. Otherwise it asks again.

**Test.** `TestAMuteThatIsMadeWhileThePageAsksIsNotPublishedUnasked`, in Chromium.

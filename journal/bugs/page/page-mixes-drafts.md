# The page sent a draft under another key, or to another parent

**Found by** a model-run test of the page in Chromium.

**How it showed.** A draft typed before `default` was removed went out under a new key of that name. **Edit again** joined two identities' texts, and kept the parent of an abandoned reply. An emptied draft's App data went out with another identity's post. **Reply** moved an unsent reply to another post.

**Cause.** A draft was four separate values, each set by whichever button was pressed last, and its author was a name. So was the owner of a profile's unsaved changes.

**Fix.** The author is a key. While the draft has a text, no button changes its author, parent or App data: the page shows the draft and says so. **Edit again** sets all of them. App data without a text goes when the author changes. A profile's unsaved changes, and publishing a list of mutes, go by the key too.

**What failed.** We first compared by name whenever either side had no key. A removed `default` then passed for the one that the peer had yet to make.

**Cost.** To turn a draft into a reply, the member must cut its text, choose **Reply**, and paste it.

**Test.** `TestADraftOfARemovedIdentityMakesNoNewKey`, `TestWhatWasTypedAsOneKeyIsNotSentAsItsNamesake`, `TestEditAgainJoinsNoDraftOfAnotherIdentity`, `TestEditAgainTakesNoParentFromAnAbandonedReply`, `TestAnEmptiedDraftLeavesAnotherIdentityNoAppData` and `TestAnUnsentReplyKeepsItsParent`.

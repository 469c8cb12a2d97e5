# The page's Edit opened with an old text, so that saving undid a correction

**Found by** two testers, in a browser.

**How it showed.** With the network paused, correct one word, and press Edit again: the dialog had the first text, so a second correction took the first back. And a draft that was left with Esc came back, with no remark, after another device had corrected the post.

**Cause.** The dialog began with the search result's text, or with any draft under the post's id. Neither says which version it was made from.

**Fix.** It begins with the post's newest pending edit, or else with this tab's last one if the result has not changed since. A draft keeps the text that it was begun from. If that is no longer the latest, the dialog shows the draft apart, with a button to use it.

**Cost.** Opening it waits for the list of pending writes, which is local.

**Left.** With Live off, a result that another device has corrected since the search still opens with the text that is on the screen. Unsaved changes of a profile are marked as unsaved, and are sent only for their own fields, so those were left as they are.

**Tests.** `TestASecondCorrectionBeginsWithTheFirst` and `TestADraftOfAnEarlierTextIsOnlyOffered`.

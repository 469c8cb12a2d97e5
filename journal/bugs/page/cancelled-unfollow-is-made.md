# The page said that an unfollow would not be made, though it had been

**Found by** a tester, in a browser, with the period's rate used up.

**How it showed.** The tray called an unfollow `saved` while one write was pending. **Cancel** on that said "This change will not be made", and the person stayed unfollowed.

**Cause.** An unfollow deletes the follow at once, and then posts a removal, which keeps earlier follows from undoing it. Only that waits for the rate. The page did not count a removal as part of an unfollow, and gave its cancel the note of a whole change.

**Fix.** The unfollow's line is `pending` until the removal is saved. The cancel of a removal says that the key stays off the list, and what can now put it back.

**Left.** The API lists and cancels the removal as the post that it is.

**Test.** `TestCancellingTheRestOfAnUnfollowSaysThatItStands`.

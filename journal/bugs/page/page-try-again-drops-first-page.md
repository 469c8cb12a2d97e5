# "Try again" drops the first pages

**Found by** an independent test of 38be699d, on real processes.

**How it showed.** Search a word with 25 posts, follow a link, and press Back while the peer is paused. Click **Try again** once it is back. With Live off the page says "5 posts", in five runs of six. 4fead28f passes.

**Cause.** Since 9d99f269 a failure empties the list (`#forgetUnconfirmed`) but keeps the cursor, from which `more` goes on.

**Fix.** A list that a failure has emptied is read again from its top, and counts as having gaps until then.

**Test.** `TestTryAgainAfterBackReadsTheListFromItsTop`, in Chromium.

# The page kept lists that it could no longer vouch for

**Found by** a model-run test of the page in Chromium.

**How it showed.** While 200 new posts waited, a scrolled list neither gained nor lost "Partial", and lacked the posts of somebody unmuted. Back during an outage showed a post that was deleted before it. A suggestion outlived its only result. Nothing led from a first post to the replies below a deleted one, and a phone cut off "Make it a new post".

**Cause.** The list was only ever read again from the very top, which no longer reached it. A remembered list was treated as one that had been watched. Suggestions were copied from answer to answer.

**Fix.** Such a list is read from its own first post, with `until:`. It keeps its old cursor, since cursors are tied to their query. After Back, an answer that is not whole keeps only what it holds. Suggestions are asked for again while there are any. A first post links to its thread.

**What is left.** Back still shows the old list until its first answer or failure.

**Cost.** Back during an outage loses the member's place. An open, empty search with suggestions repeats their searches every 10 s.

**Test.** `TestAListIsMendedWhileTooManyNewPostsWait`, `TestBackDuringAnOutageShowsNoPostThatMayBeDeleted`, `TestASuggestionGoesWithItsLastResult`, `TestAFirstPostLeadsToItsThread` and `TestTheDialogOfAReplyFitsAPhone`.

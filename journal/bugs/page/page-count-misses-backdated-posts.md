# The page showed a list as whole that was not

An earlier model-run check found the holes, the deletes and the mutes. An independent, model-run test of imports and the page found the imported posts.

**How it showed.** With Live on, imported posts never joined a list of over 20, a burst left holes, and a deleted post stayed if it came from "Show more" or was open alone. An unmute by a command restored only the newest posts. "Nothing matches" showed while a match was held back, and for a muted person's name.

**Cause.** The page left the whole list to a stream, which looks after only the posts that it has given and newer ones. The one search after a burst came before its posts were due.

**Fix.** With Live on, the list is read again every 10 s, down to its end. It keeps its end and its cursor, because pages end lower with each new post and the list would otherwise grow by 19 each time.
A page that ran out of time no longer counts as proof that a post has gone. An unmute from anywhere asks again, nothing is held back from an empty list, and an empty answer mentions mutes.

**Rejected.** Reading again only below the stream's `since` misses what happens between an answer and the stream's opening, and what the page drops while it starts afresh.

**Cost.** One search for each 20 posts shown, every 10 s, in a visible tab. For a hot query, pages beyond those that relays hold go to its replicas. Not measured.

**Left.** While 200 new posts wait behind the button, or posts come too fast, only the stream's deletes are applied. The page does not then call the list whole.

**Tests.** Those of `whole_test.go`, from `TestLiveLooksAfterWhatTheStreamDoesNot` on.

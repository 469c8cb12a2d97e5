# A stream did not give a post of a date that it had let go

Streams now [go by arrival](../../decisions/live-searches-by-arrival.md), which cures what is left below, except in ranges that were handed over.

**Found by** [the fix that made streams own up to it](live-hot-misses-late-post.md). It is fixed only in part.

**How it showed.** A query with relays and five posts a second lets a date go after 20 s. A phone's post that was saved later than that was never given.

**Cause.** A stream gave nothing below its horizon. Yet it remembers its newest thousand posts or so, and reads the pages around them for deletes. So it fetched such a post, and dropped it.

**Fix.** Any match is news if it lies above all that the stream has forgotten or truly skipped. There the looks for deletes leave no gap between their pages. They are as frequent as before.

**Cost.** None but the posts that are given. `only_late` now says that a late post may not be given, since a large crowd's looks are too rare to promise it.

**What failed.** Below the newest thousand, a stream cannot tell a late post from one that it gave. We built one that forgets no id, and sweeps all that it has let go. It passed the known bug's test.
But holders keep posts by date, so it had to fetch everything again, 33 posts a second for as long as it ran. At 15 new posts a second, with 20 late ones spread over its past:

| The stream's age | The last late post came after | Ids kept by then |
|--:|--:|--:|
| 2 min | 28 s | 2,240 |
| 10 min | 295 s | 13,445 |
| 30 min | 913 s | 40,715 |

Delay and memory grow without bound, and any caller of a gateway could cause that. A bound would only move the place where it lets go, so we undid this.

**Left.** A post that is dated below the newest 750 to 1,000 is only `skipped`, and so is one that the looks do not reach before then. Giving it needs holders that list posts by arrival.

**Tests.** `TestAStreamWithRelaysGivesLatePostsAmongThoseThatItRemembers` fails without the fix. `TestKnownBugAStreamDoesNotGiveAPostOfADateThatItHasLetGo` shows what is left.

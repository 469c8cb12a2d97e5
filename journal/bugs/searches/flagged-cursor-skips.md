# The cursor of a flagged page jumped past saved posts

Found by an independent, model-run test of big and busy terms.

**How it showed.** While one lane's holders were paused, a later page was `partial` and full of the other lanes' posts. Its `next` lay below those, so the
paused lane's posts were on no page. The same held for a side of an `OR`, an author, a list of people, and any page in doubt.
A flagged page that was not full ended the walk.

**Cause.** The cursor came from the last result, whether or not anything vouched for the range above it.

**Fix.** A cursor passes only what a page has vouched for (`search/walk.go`). A page that may lack results gives what arrived, and its cursor
names those, so the next page reads the range again and leaves them out. People do the same, also when a slow disk has kept a profile off the page.
A union with a part that got nowhere now gives all that arrived, where it was cut at its shallowest part, often to one post.

**Options.** A page that shows an old post and lacks a newer one cannot keep all of: every post, none twice, order across pages, and results under a fault.

| Option | Gives up |
|---|---|
| No results unless sure | Every result while one shard of hundreds is away, or during a day's doubt |
| Results, and the same cursor | None twice |
| Results, and no cursor | Every post |
| Results, and a cursor that names them (chosen) | Order across pages, and only for a post that a flagged page really lacked |

**Cost.** Such a cursor grows by 12 characters a result, and the pages after it read that many more. It names at most 400. At first flagged pages were empty beyond that, which the hand-over schedules 32 and 49
showed as lost posts, since a doubt can last a day. A search for posts now goes on below them, and is flagged to its end.
A flagged page now always has a `next` unless it is sure of the end, so a loop should pause when `next` is the cursor that it sent. Earlier releases refuse the longer cursors of posts.

**Tests.** `TestFollowingCursorsGivesEachPostOnceWhicheverPagesAreFlagged`, `TestCursorsPassNoPostOfAStalledAlternative` and `TestCursorsPassNobodyOnAStalledList`.
The lab's checker now holds later pages to what a flagged one lacked.

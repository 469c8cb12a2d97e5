# Among 300 authors, the pages after a flagged one dwindled to nothing

**Found by** a model-run test on real peers.

**How it showed.** At the default upload, a phone's pages held 20, 20, 20, 13, 8 and 0 posts.

**Cause.** [The page after a flagged one](../searches/flagged-paging-stalls.md) made two reads at once. One read of 300 shards takes all of the upload, so each reached fewer authors than the pages before had.

**Fix.** The two reads come one after the other. The range is read again first, unless the last page was short and got no further, which its cursor notes. Once a read in doubt has reached the end, there is no onward read.

| Rejected, by reading | Why |
|---|---|
| Take turns strictly | The cursor of an empty page would always change, so an export would take that for progress. |
| Always read onward first | On a slow link the flag would never end. |

**Cost.** Under a lasting flag, a page can be short or empty although the next has results. Its cursor then differs from the one before. While an onward read takes all of the time and finds nothing, the range above waits too.

**Test.** `TestAWalkGetsOnThoughOneReadTakesAllOfTheUploadAndTheTime`.

## It came back

After [the rule of four](../hostile-peers/three-liars-give-a-whole-answer.md), the same script gave 20, 20, 20, 20, 19 and 5 posts.

**Cause.** Pages that cost a little more used up the upload sooner, and a reader took its own queue for others' silence. After 100 ms it asked the standbys, and after 450 ms it dropped an author's remembered routes and began again.
Each page also began with the same authors, so it never reached the rest.

**Fix.** A read adds the queue to its round trips. Remembered routes get the full time while upload is short. A union's parts start in a random order.

| Single runs on real peers | Shards that answered for pages 3 to 6 | Shortest of eight pages |
|---|---|--:|
| Routes kept | 51 to 78 | 11 |
| and a random order | 57 to 75 | 20 |
| Routes kept, and hedges 600 ms later | 105 to 111 | 18 |
| All three, with the measured queue | 107 to 111 | 20 |

Keeping the routes was enough in virtual time, where it raised about 30 shards to 88. The real script still failed with it alone.

**Cost.** If all remembered holders of an author are gone while upload is short, one page is flagged.

**Test.** `TestPagesAmong300AuthorsStayFullAtTheDefaultUpload`.

# Among 300 authors, the pages after a flagged one dwindled to nothing

**Found by** a model-run test on real peers.

**How it showed.** At the default upload, a phone's pages held 20, 20, 20, 13, 8 and 0 posts.

**Cause.** [The page after a flagged one](bug-flagged-paging-stalls.md) made two reads at once. One read of 300 shards takes all of the upload, so each reached fewer authors than the pages before had.

**Fix.** The two reads come one after the other. The range is read again first, unless the last page was short and got no further, which its cursor notes. Once a read in doubt has reached the end, there is no onward read.

| Rejected, by reading | Why |
|---|---|
| Take turns strictly | The cursor of an empty page would always change, so an export would take that for progress. |
| Always read onward first | On a slow link the flag would never end. |

**Cost.** Under a lasting flag, a page can be short or empty although the next has results. Its cursor then differs from the one before. While an onward read takes all of the time and finds nothing, the range above waits too.

**Test.** `TestAWalkGetsOnThoughOneReadTakesAllOfTheUploadAndTheTime`.

**Partly back.** At 9ff3e7ed the same script gives 20, 20, 20, 20, 19 and 5 posts, and failed in 3 runs of 3. At 34c69222 it gave six full pages in 2 of 2. The likely cause, not traced, is [the further contact](bug-three-liars-give-a-whole-answer.md) that each of the 300 lookups asks.

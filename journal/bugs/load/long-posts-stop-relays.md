# Long posts stopped a hot query's relays

**Found by** a tester, by reading `relay/page.go`. It takes no fault, and one identity within its rate.

**How it showed.** At 50 searches a second on 34 processes, 640 of 1,000 answers were flagged if the newest 50 posts had 480 letters and one date. With 24 posts of 3.2 kB, 382 were.

**Cause.** Both come from a page having to fit one message. A relay always sent 22 records, which can be 90 kB where a message holds 64. And it cut a page by size inside a run of ties, of which votes prove only the whole.
So no reader accepted a page, and the crowd fell on the holders.

**Fix.** A relay first chooses the page, which ends with a whole run. It then sends 48 KiB of it, and says if there is more. Readers, relays and roots ask the same peer again, with references to what they have.
The last reply's proof counts for all the records, so the page may change in between. Four messages hold the 44 largest posts that a relay keeps.

**Weighed, and not built.**

| Option | Why not |
|---|---|
| Only end a page at 48 KiB | The tester's trial, which flagged none in those two runs. But a reader of 15 posts goes on to the home for the other five, so the whole crowd still reaches it. Ties of over 1.1 kB would fail as before. |
| Let a page end among ties, by the order of the votes | It halves such a page. But two authors can make posts with one reference and different places, so every vote would have to sign the rests of its sums. And it does nothing for the largest posts. |

**Cost.** A round trip more for each 48 KiB. Usual pages are as they were. A hostile relay can make a reader fetch four messages where it fetched one.

**Left.** At the default upload, 83 such pages a second are more than the relays of 40 members can send. None of the 83 was flagged, but 50 to 58 reads went on to a replica. So the tests of the largest posts give their members 8 Mbit/s, as the tester's run did.
A page of over 20 results whose ties take over 192 KiB still has no proof.

**Tests.** `TestRelaysServeLongPostsOfOneDate`, `TestRelaysServeTheLargestPosts` and `TestRelaysServeTheLargestPostsOfOneDate`. All three fail without the fix. Both runs of processes then flagged 0 of 1,000, once each.

# A relay that had gone idle served its old page

Fixed, and no large run has checked that. **Found by** the storm of 100,000 peers (a61ae365), where the hot tag's newest result was 4.9 s old at the p99, against a target of 3.

**How it showed.** Small runs meet the target, but 0.2 to 0.7% of their pages are over 3 s old. Those come all through the event, are whole, and end sharply at 4.5 s.

**Cause.** A relay stops two ticks after its last reader. When it woke, it served the page that it had kept for up to 3.3 s, and that page was 1.2 s old when it came.
Contacts differ on how far the relays reach, so those at the edge are asked only now and then. In a log of `tail-tag --set peers=1500 --for 14s`, 47 of the 59 old pages that relays served were such.
A deeper tree would move that end from 4.5 s towards 4.9. That this is the large run's cause is inferred, since its record was not kept.

**Fix.** A relay that wakes serves a page of new posts only if it is under 1.35 s old. Otherwise it waits for its parents, and the reader's other relay mostly answers first.
A page with votes is served as before, since new votes may take a second.

| Seeds 2, 3 and 4, of 7,500 pages each | Over 3.3 s | p99, s | p99.9, s | The tag's searches, p99, ms |
|---|--:|--:|--:|--:|
| Before | 8, 17, 10 | 2.38, 2.38, 2.36 | 3.3, 3.8, 3.7 | 267, 283, 273 |
| After | 0, 1, 2 | 2.27, **3.06**, **2.74** | 2.8, 3.2, 3.1 | 266, 286, 272 |

**Left: the p99 was worse in two runs.** There the whole tree lagged for one to three seconds, by up to a tick. In the one that we read, relays were awake and had just fetched those pages, so we take it for a second cause at the roots. It is not traced, and we have not ruled out that the fix brings it on.

**Test.** `TestARelayThatWakesKeepsBackNewPostsThatAreOverATickOld`, of the rule alone.

# A home that votes on silent lanes refuses queries with dates

**Fixed** in small networks. **Found by** the audit of a storm of 400,000 peers (seed 9731, at db95373f), beside [a larger failure](backlog-stops-votes-on-silent-lanes.md).

**How it shows.** Eight queries for one millisecond of "the" were flagged and lacked their post. Seven had old dates, and gave up after 1.15 or 1.25 s, as a reader does that has no page of the home. They were not traced.
The eighth had read the home and all lanes by 545 ms. It then asked the home again with no lookup, which only a read for the proof of a mark does, and six holders answered `busy`. [Mimics](mimics-stop-votes-on-silent-lanes.md) had probably marked it.

## Cause

No relay serves a query with dates, so each asks the home for the way. A holder has about 100 kB of credit, and 100 kB more each second. Its vote on 32 silent lanes takes about 75 kB at once and 50 kB in each tick after that.
The roots' polls, and the first readers that no contact has sent to relays, take more. That leaves too little for 120 further readers a second, at about 400 bytes each.

A reader that is turned away asks one holder again after half a second, and gives up before its next try.

`TestAHomeThatVotesOnSilentLanesStillAnswersQueriesWithDates` has 160 members, 64 lanes and 60 readers of the first page. 17 to 23 of its 150 queries with dates lacked their post, on seeds 1 to 3. None does now, on seeds 1 to 6.

## Fix

The vote took the bursts that all shares have in common, then borrowed, and then repaid with half of the budget. So readers paid for it three times, while an idle holder has 1 MB of room under its ceiling.
Now, while a search is in debt and the ceiling is far, readers may overdraw their share by those bursts, which are 75 kB. And the debt is repaid only once their share is full.
Only the peer's own search makes such a debt, and a lasting crowd brings the ceiling near within about 6 s. So swamped sets rank their readers as before.

These many lacked their post, on seeds 1 and 2. The second column is from [the test with mimics](mimics-stop-votes-on-silent-lanes.md#test).

| | Of 150 | Of 120 | The slowest of those, ms |
|---|--:|--:|--:|
| Neither | 22, 18 | 17, 15 | gave up |
| A reader asks again every half second, and waits for 1.75 s | 5, 6 | 2, 1 | gave up |
| The debt waits | 12, 7 | 2, 0 | 1,103 or more |
| Both of those | 2, 4 | 0, 0 | 1,575 |
| The debt waits, and a search borrows before it spends the reserve | 0, 0 | 0, 0 | 661 |
| **The debt waits, and readers overdraw** | 0, 0 | 0, 0 | 644 |

To borrow first would hide a searcher's shortage from everything that goes by its credit, on clients too. The overdraft changes nothing at a peer that has no readers.

**Cost.** A holder's debt lasts for up to 6 s longer. If the crowd lasts, its readers then repay the overdraft. `TestReadersPayForASearchOnlyOnceTheCeilingIsNear` shows the rule alone.

## Earlier attempts

320 members, 32 lanes, and within 1.5 s 114 readers of first pages, 60 queries for recent dates and 120 for old ones. These many of the 120 lacked their post. Each is one run, and none is kept.
All but the first row had a wider form of [the other fix](backlog-stops-votes-on-silent-lanes.md#what-failed).

| Attempt | Idle holders | Holders that give spare copies |
|---|--:|--:|
| Before either | 33 | 27 |
| No first pages, and so no votes | 0 | |
| Votes may borrow beside a backlog | | 41 |
| And a holder that is short of upload renews no vote of many lanes while that is still good | 10 | 37 |
| That, and a search borrows before it spends the reserve | 14 | 37 |
| That rest, and a holder's pages borrow up to 1 s | 7 | 10 |

In the expected failure, a reader that asks again every half second and waits for 1.75 s leaves 5 and 6 of 150.

None of these made every answer whole, and each had a price.

- A holder that rests would serve a page of up to 6 s ago for a term whose lanes are busy, too.
- Pages that borrow gain most, since an idle holder has 1 MB of room under its ceiling. But under a lasting crowd they would take half of the budget from writes, and serve readers whatever their rank, which [swamped sets](../../decisions/swamped-sets.md) depend on.
  They would need a debt that only a calm can renew.
- Readers that ask more often draw more refusals, which take upload from those who are served.

## On a thin link the debt was never repaid

**Found by** CI, in its run under the race detector. `TestAnswersStopFloodingAThinLinkUntilItWidens` had come to fail in over half of 360 runs, from none. It passed on the one seed that is replayed.

**Cause.** A search's debt waited while readers were short and the ceiling was far. A thin link is always far from that. So its debt stayed, grew with the budget when the link widened, and then took half of that for seconds.

**Fix.** Readers come first only at the budget that was set. The test then passed 480 runs of 480.

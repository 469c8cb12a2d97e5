# A home that votes on silent lanes refuses queries with dates

**Open.** **Found by** the audit of a storm of 400,000 peers (seed 9731, at db95373f), beside [a larger failure](backlog-stops-votes-on-silent-lanes.md).

**How it shows.** Eight queries for one millisecond of "the" were flagged and lacked their post. Seven had old dates, and gave up after 1.15 or 1.25 s, as a reader does that has no page of the home. They were not traced.
The eighth had read the home and all lanes by 545 ms. It then asked the home again with no lookup, which only a read for the proof of a mark does, and six holders answered `busy`. What had been marked is not known.

## Cause

No relay serves a query with dates, so each asks the home for the way. A holder has about 100 kB of credit, and 100 kB more each second. Its vote on 32 silent lanes takes about 75 kB at once and 50 kB in each tick after that.
The roots' polls, and the first readers that no contact has sent to relays, take more. That leaves too little for 120 further readers a second, at about 400 bytes each.

A reader that is turned away asks one holder again after half a second, and gives up before its next try.

`TestKnownBugAHomeThatVotesOnSilentLanesRefusesQueriesWithDates` has 160 members, 64 lanes and 60 readers of the first page. 17 to 23 of its 150 queries with dates lack their post, on seeds 1 to 3.

## Attempts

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

## What stands in the way

None of these makes every answer whole, and each has a price that we had no time to measure.

- A holder that rests would serve a page of up to 6 s ago for a term whose lanes are busy, too.
- Pages that borrow gain most, since an idle holder has 1 MB of room under its ceiling. But under a lasting crowd they would take half of the budget from writes, and serve readers whatever their rank, which [swamped sets](../../decisions/swamped-sets.md) depend on.
  They would need a debt that only a calm can renew.
- Readers that ask more often draw more refusals, which take upload from those who are served.

**Not tried.** A read for proofs has no precedence at a busy holder, even if it is for a vote, though a whole search is wasted without it. It could insist.

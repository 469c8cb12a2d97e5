# A thin member flooded its link, and kept its own posts pending

**Found by** the project's own tests.

**How it showed.** A member whose link narrowed to 64 kbit/s still lost hundreds of datagrams 10 to 20 s later. One at 128 kbit/s that could not leave had not saved ten posts after 90 s.

**Causes.** A doubt was looked at only after a round of standing, which the flood holds up. A full link passes no pair. A round at most halved the budget. And the lowered budget went mostly to pages.

**Fix.** A doubt starts the measuring at once. While messages are lost, each pair halves the budget until the round ends. Between rounds the budget is no more than the quickest sample. Leaving still takes three rounds.
The weights of pages and lookups fall with the budget. The flood now ends in about 3 s, and the ten posts take about 60 s.

**Cost.** A sound peer on a lossy link can have a low budget for a few seconds of a round, and liars that give all of a round's samples can lower it until the next. A thin member serves fewer pages while it posts.

**That was not enough.** `run phones --mode virtual --peers 200 --load 1 --for 60s --set warmup=1s --set lead-in=1s --set thin-links=12% --set data=5 --set audit-posts=20 --set audit-searches=5` then left posts unsaved in three of four runs of seed 2.
There six thin members are close together, and must leave in turn. The first guess, that they set their budgets too low, was wrong: the five that were traced all settled at 13 kB/s.
But upkeep got about 2 kB/s of that, beside copies and relays, and a member needs about 5 on any link. Up to 36 kB of one member's polls and pings waited in its own queue.
So it took itself for cut off, and its roll calls added to the queue. Eleven neighbours were still catching up two minutes after the traffic.

Now the weights of upkeep and vital repair rise as the budget falls. With only that added, four of four runs of seed 2 kept the promises.
Weights change only below the default budget. Before, a link of 5 Mbit/s under `--max-upload` of 100 Mbit/s weighed pages at a twenty-fifth.

On later code, one run of each of seeds 1 to 5:

| | No fix | Measuring and pages | And upkeep |
|---|---|---|---|
| Seeds that leave posts unsaved | 1, 2 | none | none |
| Flagged on ordinary links, % | 12.2, 15.8, 3.0, 12.2, 9.2 | 15.2, 6.1, 4.8, 17.4, 7.9 | 12.8, 3.2, 4.8, 10.3, 7.3 |
| Slowest save there, s | 43, never, 15, 23, 15 | 37, 87, 13, 16, 51 | 39, 15, 17, 15, 13 |
| Saved in 30 s on thin links, % | 75, 29, 56, 100, 36 | 70, 68, 78, 100, 64 | 75, 68, 78, 100, 86 |

So this scenario still misses its targets for flags and waits.

**A write overslept.** `TestAThinMemberThatCannotLeaveSavesItsOwnPosts` later failed on 4 seeds of 16. In the three that were traced, the member sent no write for 50 to 70 s, though it had the budget.
The write at the head of the line is told when to ask again for upload, and all others wait behind it. That time was reckoned at the rates of the moment.
While the link is measured and upkeep is short, posting gets about 100 bytes a second, and the heavier upkeep had made that worse. In a unit test, a debt of under 4 s gave a wait of 92 s.
Now that write asks again within 100 ms, as waiting calls already did. It costs one timer ten times a second while writes wait. The test then passed 32 seeds of 32. The table above is from before this change.

**Tests.** `TestAMemberStopsFloodingItsThinLinkWithinTenSeconds` and `TestAThinMemberThatCannotLeaveSavesItsOwnPosts`, which were tests of known bugs. `TestAnswersStopFloodingAThinLinkUntilItWidens` passed 200 seeds of 200 with the first part.
`TestABusyThinLinkKeepsNoUpkeepWaiting` and `TestALinkThatIsOnlyBelowAGenerousSettingKeepsTheUsualWeights` cover the weights. `TestAWriteWaitsNoLongerThanTheShortageThatHeldItUp` covers the wait.

# A thin member flooded its link, and kept its own posts pending

**Found by** the project's own tests.

**How it showed.** A member whose link narrowed to 64 kbit/s still lost hundreds of datagrams 10 to 20 s later. One at 128 kbit/s that could not leave had not saved ten posts after 90 s.

**Causes.** A doubt was looked at only after a round of standing, which the flood holds up. A full link passes no pair. A round at most halved the budget. And the lowered budget went mostly to pages.

**Fix.** A doubt starts the measuring at once. While messages are lost, each pair halves the budget until the round ends. Between rounds the budget is no more than the quickest sample. Leaving still takes three rounds.
The weights of pages and lookups fall with the budget. The flood now ends in about 3 s, and the ten posts take about 60 s.

**Cost.** A sound peer on a lossy link can have a low budget for a few seconds of a round, and liars that give all of a round's samples can lower it until the next. A thin member serves fewer pages while it posts.

**Not traced.** `run phones --mode virtual --peers 200 --load 1 --for 60s --set warmup=1s --set lead-in=1s --set thin-links=12% --set data=5 --set audit-posts=20 --set audit-searches=5` keeps the promises on seeds 1 and 3.
On seed 2, flags on ordinary links fell from 11.3% to 0.9% and the median save from 9.0 s to 0.75 s, but four of the audit's posts were not saved. That seed kept the promises before.

**Tests.** `TestAMemberStopsFloodingItsThinLinkWithinTenSeconds` and `TestAThinMemberThatCannotLeaveSavesItsOwnPosts`, which were tests of known bugs. `TestAnswersStopFloodingAThinLinkUntilItWidens` passes 200 seeds of 200.

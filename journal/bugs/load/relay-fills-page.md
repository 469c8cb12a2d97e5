# A relay fills a page with posts that were never admitted

**Found by** the project's own tests. Still open.

**How it showed.** One relay of a hot query answered with 22 posts that it had just signed. The answer was whole, and the saved posts came only on later pages. Two contacts could name such a relay for any word.

**Cause.** A page of posts that were too new to be due "proved itself". That showed that nothing was missing, but not that a gate had admitted them.

**Built and not kept.** Every relayed page needed four holders' votes, as those of quiet terms do. That ended both expected failures. With the other proof went the roots' own searches, the mixing of two parents' pages, the splicing of later pages, and the count of contacts that advise relays.
Contacts always named the holders.

At 1,500 posts a second a page lasts 30 ms, so holders that searched a moment apart had few posts in common. Under lanes they were made to read down from the same time.

| Not taken | Why |
|---|---|
| Store each post's pass, and send it with the page | It doubles the page, and the reader would have to look up the members of twenty gates. |
| Want new posts from two relays, or advice from three contacts | Two relays, or one parent of both, would still do. |

**Cost.** Single runs in virtual time. The crowd has half the usual upload, stalls, sleepers and 5% hostile peers.

    murmur-lab run crowd --peers 700 --seed 5 --for 8s --set nightfall=off --set warmup=3s --set lead-in=0s --set settle=1s --set 'surges=#flare1 1s 8s 700 100'
    murmur-lab run flare --seed 1 --for 7s --set settle=1s --set audit-posts=10 --set audit-searches=2

| The tag: p50 / p99 in ms; flagged answers; p99 age of its newest result | Crowd, 5,050 searches | Flare, 7,650 |
|---|--:|--:|
| Before | 102 / 423; 1; 2.8 s | 237 / 627; 54; 2.4 s |
| Votes, each from its own moment | 160 / 1,151; 140; 4.9 s | 223 / 563; 42; 5.7 s |
| Votes from one time | 157 / 1,150; 78; 4.6 s | 226 / 601; 45; 2.9 s |
| The same, and contacts name no holders | 116 / 831; 28; 3.2 s | not run |
| Votes from one time, and roots shed lookups | 157 / 1,150; 65; 4.4 s | not run |

Naming no holders probably won because each of so few readers searches many times, and remembers them. At full size nearly every reader is new, and would need a second lookup. No larger network was run.

**Why it was not kept.** It flagged 61 of 442 answers in `TestKnownBugACrowdWithLanesIsFlaggedAmongStallsAndNaps`, whose limit is 10%. The holders are probably too short of upload to vote in time, but that was not traced.
On three seeds of that crowd, flags went from 15, 60 and 2 to 44, 58 and 34. Roots that waited a tick longer for votes got 44, 54 and 12. Shorter lists under lanes changed nothing.
A hostile replica of a lane could still have given the holders such posts, [as any replica can](../hostile-peers/posts-without-admission.md).

Expected to fail: `TestKnownBugOneRelayFillsAHotPageWithPostsThatWereNeverAdmitted` and `TestKnownBugTwoContactsAndARelayFillAPageWithPostsThatWereNeverAdmitted`.

# After mass restarts, peers were too busy asking to answer

**Found by** the project's own tests. One run of `TestKnownBugABacklogOutlastsItsFaultsUnderLoad` left 715 writes pending, and not the usual 80 to 280.
That run could not be repeated, and 40 more left at most 337. So these are the causes of like runs, and may not be its own.

**How it showed.** With that test's 200 kbit/s, other seeds' faults and only `--load 2`, about one run in three left writes pending. Some ranges saved nothing for over a minute after the last fault, because their members' tables did not agree.

**Causes.**

1. Calls and answers about membership had one share of the upload. Calls queue and take each byte as it comes, while an answer needs credit to spare. So a peer with a backlog of calls refused every answer.
   Four pings in five were refused, a returner is admitted only on a ping's answer, and each disagreement drew more calls.
2. A call that ran out of time in the peer's own queue counted as the other's silence. That drew pings, which did the same, and running members were evicted.

**Fix.** Such calls have a share of their own. One that was never sent says so, and raises no suspicion.

| Seconds from the last fault until every range saved, by seed | 104 | 106 | 107 | 108 | 110 | 117 | 119 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before, at least | 63 | 74 | 69 | 74 | 78 | 86 | 60 |
| A share for calls, with weights of 12 and 12 | 34 | 25 | 55 | 70 | 17 | 20 | 45 |
| Both fixes, with 20 and 20 | 30 | 21 | 13 | 35 | 75 | 24 | 45 |

Those are single runs of the seven worst seeds, so some of the gain is chance.

**Left.** In seed 110 the tables agreed, and leases waited for comparisons, of which seven in ten were refused for lack of upload.

**Cost.** Where both are short, membership and leases take a weight of 32 and not 20. A member that cannot get its pings out is slower to vote on the dead.

**Tests.** `TestAPeerWithABacklogOfUpkeepStillAnswersOthers`, `TestACallThatNeverLeftSaysSo`.

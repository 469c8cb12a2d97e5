# Tests that replay

**Problem.** About 21,000 repeats of the virtual-time tests found 11 that failed now and then. None of those failures could be run again, so several became expected failures without a cause, and CI could fail by chance.

| Option | Verdict |
|---|---|
| Repeat each test until the rare failure shows, with logs on | Minutes for each look, and the log of one run seldom has the line that is needed. |
| The lab's replaying runtime, with its state in each bubble, so that tests stay parallel | Not built. Tests in one process share locks and lazy tables, so one test's random draws would depend on the others. |
| That runtime, with one process for each test | Chosen. 1,495 tests took 5,400 s of CPU, and the longest 333 s on a busy machine. |

**A wrong guess.** The lab's runtime woke goroutines in order of arrival. Go runs the one that was woken last first. With the lab's order `TestSmallRepliesCannotStarvePages` served 3,700 writes on each of ten seeds, against 5,500 under Go's.
Its forty callers send at one instant, and all were taken in before any was answered. The runtime now keeps Go's order, and the test is unchanged. So a seed's history differs from that of earlier labs.

**What it does not give.** One seed finds no more bugs than one plain run did. The quick tests run under plain Go, since an overlay needs one version of Go outside the module cache, which a newcomer may lack.

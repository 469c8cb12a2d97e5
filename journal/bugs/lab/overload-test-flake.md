# An overloaded peer left a few requests unanswered

Found by repeating the tests: `TestOverloadStaysWithinBudgetAndSaysSo` failed in 2 to 3% of its runs.

**How it showed.** Counting by sender showed that nearly all unanswered requests of a run were one sender's.

**Cause.** What each sender has lately had is kept in a small sketch with a random seed, which all shares had in common. When both cells for a sender's
refusals were also cells for others' pages, it seemed to have had a hundred times as many refusals as its fellows, and got no more.

**Fix.** Each share has its own rows. The same load then left nothing unanswered in 1,800 runs, against 7 failures in 250.

**Cost.** 2 kB of memory for each share that has answered, in place of 2 in all. Making all the rows at the start broke the bound on an idle endpoint.

**Test.** `TestOthersPagesDoNotCountAgainstASendersRefusals`.

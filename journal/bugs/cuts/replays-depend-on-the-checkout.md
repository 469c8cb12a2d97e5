# One seed gave different runs in different checkouts

**Found by** the project's own tests. `TestKnownBugABacklogOutlastsItsFaultsUnderLoad` failed in 4 runs of 4 in one folder, and passed 3 of 3 in another, with the same code and seed.

**Cause.** The folder's path is in the test program. How that reaches a run was not traced.

**Fix.** `scripts/replay-tests` builds with `-trimpath`.

**What that does not fix.** The failing run was a real one, with 715 writes pending against the test's limit of 500. Seeds 1 to 25 in a third folder left 80 to 277, and seven at 34c69222 left 126 to 196.

# Pending posts with many terms took megabytes each

**Found by** an independent, model-run test of the clients.

**How it showed.** 200 posts of 500 different Chinese characters took 0.9 to 1.3 GB.

**Cause.** The report suspected the goroutine that each delivery has. A profile showed that offline it was the lookups that a new post begins beside its admission, three goroutines for every term.

**Fix.** At most 512 such lookups run at a time, and at most 1,024 deliveries beyond the first 32 of each record.

With no upload limit a short post still waited behind them, since they filled the places for rounds. Records with over 32 terms now have places of their own.

**What is left.** The same run peaks at 208 MB, since each job still holds the state of all its terms. It has 79 posts left after a minute on four shared cores.

**Tests.** `TestLongPostsDoNotTakeAGoroutineForEveryTerm` and `TestAShortPostDoesNotWaitBehindPostsWithManyTerms`.
`TestKnownBugPendingPostsWithManyTermsHaveNoBoundOnTheirDeliveries` is expected to fail. It counts the 32 goroutines that each such post has beside the shared ones, and not the state of its terms.

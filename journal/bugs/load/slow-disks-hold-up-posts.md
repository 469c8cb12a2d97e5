# Posts wait where all disks are slow

**Open.** No fix has been tried.

**How it shows.** On eight members whose syncs all take 3 s, a post was saved 13 s after it was sent.

**Cause,** by reading. A post is saved only once it is on disk, and its admission comes before its writes. Each takes a sync, and a sync that outlasts a writer's round costs another round.
To acknowledge sooner would break the promise that a saved post outlasts a loss of power.

**Test.** `TestKnownBugPostsWaitWhereAllDisksAreSlow`. It also demands that the post is saved within a minute.

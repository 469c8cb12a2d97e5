# A stream that opened during a fault missed the deletes of its first posts

Found by an independent, model-run test of the fixes to searches.

**How it showed.** `storm OR rain` opened while the replicas of `storm` stalled, and gave 20 posts of `rain`. None of their deletes was reported.

**Cause.** The first sure page set the stream's horizon, above the posts that the flagged pages had given.

**Fix.** The horizon starts no higher than the oldest post that was given.

**Cost.** Such a stream also gives the matches in between, or says `skipped` if they are too many. Holding a flagged opening back would have left a stream empty for as long as a doubt lasts.

**Test.** `TestAStreamLooksAfterWhatAFlaggedOpeningGave`.

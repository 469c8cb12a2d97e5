# Posts with many hashtags made searches take up to 18 s

Found by an independent, model-run test of crashes, hangs and guards.

**Cause.** Each end of each hashtag was placed in the written text by a binary search that folded a prefix of the post at every step.

**Fix.** One more pass folds the post and notes its folded length after each code point. It composes as it goes, up to the last boundary of normalisation.

**Tests.** `TestAPostIsFoldedNoMoreOftenForMoreHashtags`. `FuzzFoldedLengths` compares the lengths with the folds of all prefixes.

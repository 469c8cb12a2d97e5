# A short tweet was published with the text of a long one

Found by an independent, model-run test of the clients.

**How it showed.** "…and that is why" in a thread came out as the long tweet beside it, even one that was for a Circle.

**Cause.** A tweet was paired with a long one that starts with what stands before its last "…". That could be nothing, or one word.

**Fix.** Only a tweet that was cut is paired: it has only links after the "…", and at least 140 bytes before it. Exactly one long tweet must match, and none that a Circle tweet starts.

**Left.** A wrong text that was already published has no mark, so an import does not delete it. It names that post as "perhaps already there".

**Tests.** `TestAThreadsShortTweetsKeepTheirTexts`. `TestLongTweetsComeWhole` had tweets cut after two words, which Twitter never does, and now has them at full length.

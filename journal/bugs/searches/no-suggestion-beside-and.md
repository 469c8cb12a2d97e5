# A typo beside AND got no suggestion

Found by a tester, by plain use: the page's "Only people I follow" writes `from:following AND harvset`.

**Cause.** To learn whether a word is the culprit, the peer searches without it. That left the `AND` behind, and with nothing to join it is a word. The search was empty and whole, so the word was cleared.
Suggestions also had a walk of their own through negations, which gave up at the first negated group.

**Fix.** An `AND` goes with the word if that was all of one of its sides. Dropping any `AND` beside the word would have merged the authors of `from:@ana AND harvset from:@bob` into one list.
Suggestions and loose searches share one walk.

**Left.** Suggestions still pad brackets with spaces, which changes no result.

**Tests.** `TestAWordIsLeftOutWithTheANDThatOnlyItNeeded`, `TestNearQueries`.

# A ballot lost a post whose versions divided its votes

**Found by** a tester, by reading `vote.Count`. It was shown on ballots in a test, not on processes.

**How it showed.** Six holders each vote for another edit of one post. Each version has five votes against it, so the ballot proved that there was no such post, and a relay could serve that as a whole page. It takes less with liars: two honest holders with different versions, and four that list nothing.

**Cause.** Posts were counted by their references, as when each had one version. Only people were counted by their order.

**Fix.** One rule for both. A candidate is left out only if five votes list none of the doubtful candidates of its order. Otherwise the page is as of the post's date, so it is too old to serve unless the post is new.

**Cost.** A reference does not tell a post's versions from other posts of the same microsecond. So two holders that each list another tied post of their own now spoil a ballot of six, as two that list the same one always did.

**Test.** `TestAPostIsNotLostBetweenItsEdits`.

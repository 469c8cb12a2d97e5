# Stopping many peers at once flags every answer

Still open. **Found by** the project's own documents.

**How it shows.** Three minutes after 4 of 12 peers were stopped cleanly, 20 of 20 answers are flagged. With 10 of 15 stopped, a post stays pending.

**Cause.** To the survivors a stop looks like a cut, and the others may be saving behind it.

**Fix.** None is possible for crashes, since either half of an even cut may save. For clean stops a peer could sign that it has left. That makes peers whole more easily, so it needs a model first, and was not tried.

**Expected to fail.** `TestKnownBugLosingAThirdAtOnceFlagsEveryAnswer` and `TestKnownBugLosingTwoThirdsAtOnceStopsWrites`.

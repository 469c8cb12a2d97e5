# A word with 300 different queries a second answered almost none

Found by [runs that looked for the network's limits](../../measurements/limits.md).

**How it showed.** The word's holders sent all that they might, and one or two answers a second were whole.

**Cause.** An answer takes four pages, and each holder refused other readers. References went before records, and refused readers asked everybody again.

**Fix.** Holders rank readers alike, a refused reader asks one again, and an answer costs fewer bytes. [The decision](../../decisions/swamped-sets.md) has the runs.

**A fault of the fix.** With two replicas asleep, one refusal by rank left a reader no quorum, since standbys do not count for a busy replica. At 30 queries a second that flagged 9% of one set's answers, where none had been. Such a reader now insists too.

**Tests.** `TestASwampedSetServesAsManyReadersAsItCan`, `TestHoldersServeTheSamePartOfACrowd`, and the transcripts `refusals.txt` and `runs.txt`.

`TestKnownBugAWordsHoldersCannotAnswerThreeHundredQueriesASecond` is expected to fail: 72 to 79 of them are whole.

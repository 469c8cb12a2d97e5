# Two stalls flag a range whose standbys are new

This is open. It is a cost of [the fourth holder](../hostile-peers/three-liars-give-a-whole-answer.md).

**Found by** an independent test, on real processes.

**How it showed.** A word's two standbys were stopped. A minute later two of its replicas stalled, and 18 answers of 18 were `partial`, though none was seen to be wrong. 4fead28f flagged none.

**Cause.** A new standby [waits five minutes](../../decisions/standbys.md) before it copies. Until then only three holders can answer, and three may be liars.

**What failed.** The first standby was made to copy at once, which keeps six holders. Two naps then cost 353 kB of copies for the 1,142 kB that the sleepers held, three times the limit of `TestTwoNapsAtOnceCostNoFirstCopies`.

With both standbys copying at once, this bug's test passed. But two naps cost 357 kB, and one cost 249 kB of 381, so `TestALostCopyIsSentOnceAndOnlyAfterANapWouldHaveEnded` failed too.
In its first minutes a crash looks like a nap, so this test and those two cannot all pass.

**Not tried.** Copying at once only after a clean stop. A replica's view does not say why a member left.

**Test.** `TestKnownBugTwoCrashesFlagAnswersWhileTheStandbysAreNew`.

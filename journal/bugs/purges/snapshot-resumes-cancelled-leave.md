# A snapshot of a cancelled `leave` deleted all later posts

**Found by** reading [the fix for wrong clocks](leave-trusts-a-wrong-clock.md), which caused it, and then shown in virtual time.

**How it showed.** A volume was snapshotted with a leaving pending. The member cancelled it and went on posting. When the snapshot was put back, every post was deleted with no question.

**Cause.** A snapshot passes for a restart, so its purges resume. Any other purge stops at its date, but a leaving had been made to take posts of any date.

**Fix.** A leaving that a start finds goes only up to its date, and then waits for confirmation. The secret is erased only by a client that asks again, and that request runs it in full.

**Rejected.** Having it wait at once: a member who leaves offline and closes the laptop expects the posts to go. Waiting only if later posts are listed: that needs a whole listing before the first delete, and a clock to tell what is later.

**Cost.** A client that polls across a restart waits for a second run, 10 s if the secret is shared.

A test of the fix noticed that the page took such an order for its own "Delete all", which then never ended. `TestAPurgeEndsBesideOneThatWaitsForConfirmation` failed until that was mended.

**What is left.** The posts from before the cancelled leaving are still deleted, as by [any purge in a snapshot](restored-purge-runs-again.md).

**Tests.** `TestASnapshotOfACancelledLeavingSparesLaterPosts`, which failed before, and `TestALeavingThatIsPolledAcrossARestartSparesNothing`.

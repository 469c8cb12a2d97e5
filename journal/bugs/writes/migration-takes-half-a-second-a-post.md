# The migration took half a second for each old post

**Found by** a tester, by a recorded run.

**How it showed.** Five peers of the fourth release held 480 posts with "O'Brien", all of which had their terms already. After the upgrade every word was flagged for 250 s, while `status` named no problem.

**Cause.** Each holder paused before every post that might lack a term, and only then looked. So a post that needed nothing, or that another holder had done, cost as much as one that needed a loan.

**Fix.** A holder looks first, at four posts at a time. Only those that some term lacks wait for the next period and for their turn. So holders now share the work, and a restart repeats only the looking. Restoring uses the same loop.

**Cost.** A post that needs writing is looked for twice, since its turn can come a period later.

**Test.** `TestOldPostsThatHaveTheirTermsCostTheMigrationNoPause`.

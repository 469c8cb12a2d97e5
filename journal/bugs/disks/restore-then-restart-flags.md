# One restored peer and a restart of a quiet network flagged every answer

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One of five peers was restored, and caught up. Five seconds later all restarted, and every answer stayed flagged.

**Cause.** Its fellows had heard its new run, but would have saved that only with their next stamp, up to a minute later. After the restart they held the lost run's stamps against it again, and it passed for a snapshot that had yet to catch up.

**Fix.** A fellow stamps its disk as soon as it hears of a copy, or of a run that lacks a stamp.

**Wrong guess.** That the case could not be shown in virtual time. The test had started the restored peer last, and the other four renewed without it.

**Cost.** One sync on each fellow for a restore or a move. A liar can cause one a second.

**Test.** `TestAPeerThatWasRestoredOutlastsARestartOfAllRightAfter`.

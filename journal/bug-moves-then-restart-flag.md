# Folders that were moved in turn flagged every answer after a restart

**Found by** an independent, model-run test of restores. It came with [the break at a copy's start](bug-two-backups-hide-posts.md).

**How it showed.** Each folder was moved as the manual says, once the last peer had no problem. Ten seconds later all peers restarted, and every answer was flagged for a day.

**Cause.** A peer forgot that it was a copy at a tick of once a minute, not when it had caught up. So all started with a break again, and a roll call counted three copies.

**Fix.** It forgets in the step in which it has caught up. Its polls still say for the whole run that this began on a copy, since fellows need that to know its original.

**Test.** `TestFoldersThatWereMovedInTurnOutlastARestartOfAll`.

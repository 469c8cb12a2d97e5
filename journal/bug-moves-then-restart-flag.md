# Folders that were moved in turn flagged every answer after a restart

**Found by** an independent, model-run test of restores. It came with [the break at a copy's start](bug-two-backups-hide-posts.md).

**How it showed.** Each folder was moved as the manual says, once the last peer had no problem. Ten seconds later all peers restarted, and every answer was flagged for a day.

**Cause.** A peer forgot that it was a copy at a tick of once a minute, not when it had caught up. So all started with a break again, and a roll call counted three copies.

**Fix.** It forgets in the step in which it has caught up. Its polls still say for the whole run that this began on a copy, since fellows need that to know its original.

**Still open.** A second independent, model-run test found two cases that this misses. Their causes are read from the code, and no fix has been tried.

| Case | Cause | Expected to fail |
|---|---|---|
| Three of six are moved. Later all crash, and the halves start a minute apart. | The break dates from the standing that was last saved, which happens hourly, so the moves lie after it. | `TestKnownBugMovesBeforeASlowRestartFlagADay` |
| The moves come within two minutes of growth, and all restart. | A stretch that a peer was pushed out of cannot catch up, so it stays a copy until that is forgotten. | `TestKnownBugMovesJustAfterGrowthFlagARestart` |

**Test.** `TestFoldersThatWereMovedInTurnOutlastARestartOfAll`.

# Folders that were moved in turn flagged every answer after a restart

**Found by** an independent, model-run test of restores. It came with [the break at a copy's start](two-backups-hide-posts.md).

**How it showed.** Each folder was moved as the manual says, once the last peer had no problem. Ten seconds later all peers restarted, and every answer was flagged for a day.

**Cause.** A peer forgot that it was a copy at a tick of once a minute, not when it had caught up. So all started with a break again, and a roll call counted three copies.

**Fix.** It forgets in the step in which it has caught up. Its polls still say for the whole run that this began on a copy, since fellows need that to know its original.

**Two cases that this missed.** A second independent, model-run test found them.

| Case | Cause | Fix |
|---|---|---|
| Three of six are moved. Later all crash, and the halves start a minute apart. | The break dates from the standing that was last saved, which happened hourly, so the moves lay after it. | For an hour a former copy's votes say when it caught up. A peer whose saved date is earlier saves its standing, once it has been whole since. |
| The moves come within two minutes of growth, and all restart. | A stretch that a peer was pushed out of cannot catch up, so it stayed a copy until that was forgotten. | It has caught up once its window has. The other stretches keep their break, and are still reported as a copy's. |

**Rejected.** Saving the date on the copy and its fellows: a roll call counts copies up to 32 members away. Saving it with each minute's stamp: three moves take less than that.
Forgetting the copy altogether once the window has caught up: a stretch that it was pushed out of is still a witness of old sets, and may be out of date.

**Cost.** An added field in votes, an added key in the store, and one more write of the baseline for each peer that hears of a move.
A member that lies about the date can cause such a write at every second census that asks it.

**Left.** A peer must have asked the moved ones since they caught up. That takes a round of 6 s among seven peers, and longer in a larger network. A crash of all within that time, followed by a slow restart, still counts the last moves.
`TestKnownBugMovesJustBeforeACrashFlagASlowRestart` shows it, and no longer does with 30 s before the crash. A date that was never saved cannot be had after it, and without one the copies may be later than the break.

**Tests.** Those in `internal/node/moved_test.go`, `TestEveryDiskIsDatedOnceAfterACopyHasCaughtUp` and `TestACopyThatHasCaughtUpInItsWindowIsStillOneWhereItWasPushedOut`.

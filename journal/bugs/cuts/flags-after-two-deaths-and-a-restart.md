# Flags that outlast a restart, a move or a stop in turn

**Open.** **Found by** the project's own documents. Earlier attempts are under [restarts](flags-after-restarts.md), [a shutdown in turn](shutdown-in-turn-flags.md), [stopping most](stopping-most-cuts-off-the-rest.md) and [nights](../../decisions/nights.md).

**How it shows.** Two members die and a third restarts or moves, or most members stop or sleep in turn. Answers are then flagged until the absent return or operators act.

**Cause.** Each has a twin in which a post is missing: the restarted disk is a snapshot, the mover has left a snapshot at its old address, or the last to stop still run beyond a cut.

These further ways were weighed on paper. None was built.

| Way | Why not |
|---|---|
| A token that a clean stop leaves both in the store and outside the volume, so that a restart with no reboot proves its disk | It helps neither a crash, a reboot nor a container, which are most restarts beside two deaths. And a copy of the folder may have run elsewhere meanwhile, whose acknowledgements the proven disk lacks. |
| Trusting a disk that holds a stamp which a fellow heard within a beat of its stop | A volume that is replicated a few seconds behind passes that test. With two deaths it would lose a saved post with no flag. |
| Trusting a peer whose address changes while it runs | It is no snapshot itself, but one may have taken its old address. |
| After a shutdown, trusting restarted disks if most returners have had no standing since, so that nobody can have saved | It seems sound, but not for the last to stop, whose final stamps only the absent heard. It needs a new answer in roll calls, and a model. This is the one to try next. |

We then built the most that any proof of a disk could gain: a roll call that allows for no unnoticed snapshot at all.
The expected failures for two deaths and a restart, and for a shutdown in turn, then passed. Those for the two moves did not, since a mover is doubted for its address. `model/merge.pml` loses a post with no flag without that allowance.
So a token outside the volume would mend two of the four, and only where no machine has rebooted. Both are most often a power cut or a night. It was not built.

**Tests.** Expected to fail: `TestKnownBugTwoDeathsAndARestartFlagADay`, `…AShutdownInTurnFlagsTheLossOfEveryFifth`, `…AMoveWhileTwoOfFiveAreDownFlagsAnswers`, `…ARunningPeerChangesItsAddressWhileTwoOfFiveAreDown`, `…TwelveLaptopsThatSleepAtNightAreFlaggedByDay` and the two that begin `…StoppingT`.

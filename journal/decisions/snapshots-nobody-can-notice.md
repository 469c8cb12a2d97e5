# Snapshots that no design can notice

**Problem.** Three tests lose a post, or answer without it, after volumes were put back from snapshots. A snapshot keeps
the folder's [mark](../bugs/disks/restored-together.md), so only a [later stamp](old-disks.md) in another peer's memory shows it.

Each has a harmless twin: another past that leaves the same bits on every disk that is running, and the same packets. No peer can act differently in the two.

| Test | What happened | Its twin, in which answers must be whole |
|---|---|---|
| `…SnapshotsOfEveryDiskLosePostsUnflagged` | Every machine goes back, the author's too. | All lost power at the snapshot, and nobody posted. |
| `TestKnownBugAQuorumOfEarlyBackupsWithNoLiveSeedAnswersAlone` | The first three go back to when they were alone, and reach nobody. | A network of three was switched off for a while. |
| `…ASnapshotThatNobodyNoticesHidesAPost` | Of three holders that nobody else could hear, one goes back to just before the post, one is a known backup and one is gone. | The first lost power then, and nobody posted. That is two faults, which the promises cover. |

## Options

| Option | Verdict |
|---|---|
| More peers hold each stamp | In all three, nobody who is left could be reached between the snapshot and the fault. |
| Distrust every restart | Every power cut would then flag answers, with nothing that could end the flag. |
| A counter in the hardware | A virtual machine's goes back with its snapshot. Its generation id does not, and [is read](what-cannot-be-fixed.md#a-machines-generation) where Linux shows it. |
| The author offers the post again | It mends the loss where the author's device has not gone back. In these it has, is gone, or cannot be reached. |
| **The operator says so** | Chosen. Deleting the `mark-` file after a restore makes the folder a backup, and known backups flag all three cases. |

So the promises assume that a snapshot is declared, or that some peer which heard from it later is still there.

`TestDisksThatHaveMissedNothingAnswerWhole` runs the first two twins, and that of backups on which `murmur mark-latest` was run: folders that were truly moved.
`TestTwoFaultsThatLookLikeAnUnnoticedSnapshotLeaveNoFlag` runs the third.
Sealing a folder before its move would not tell those apart, since a sealed folder can be backed up and restored too. That was not built.

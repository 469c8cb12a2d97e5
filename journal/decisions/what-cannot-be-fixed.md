# Ten wrong answers that were said to have no fix

**Problem.** Each of these is [a known issue](../../docs/known-issues/README.md) with an argument that no design can avoid it. This is a second, model-run reading of those arguments. Nothing was run for it but the last section's test.

A proof needs a harmless twin: another past with the same disks and packets, in which the promises demand the same answer. Some of the ten have one. Others are prices that were chosen, and should be called so.

| Case | Verdict |
|---|---|
| The far side of a cut shows a deleted post, under a flag | Holds. In the twin nobody deleted it. It covers only a reader who can reach no holder of the tombstone, so a flagged answer that shows a deleted post with no cut is another bug. |
| A changed row with no id is imported as a second post | Holds. In the twin the author wrote both. |
| Snapshots that nobody notices, and backups that are marked latest | Holds for the disk. It failed for the machine, which may show more: see below. |
| A snapshot runs beside its original | Holds, with the same exception for a clone that boots. One that resumes with its memory does not even restart. |
| A side wrongly retires the rest, and its posts are lacking until they are copied | Holds until the sides meet. In the twin that side died. |
| Only one member knew a side's dead newcomers | Holds while one liar must not be able to mark a range. In the twin that member invented them. |
| Four holders or contacts hide posts while every honest one is late | A bound. The twin is four honest peers beside sleepers. Waiting for a fifth moves it, and flags more answers. |
| Two replicas drop a post, the third crashes, and its device never returns | A price. Five acknowledgements would survive it, but one sleeper would then hold up a write. |
| Hostile members vote on both sides of a cut | A bound. Two quorums must share an honest voter, and larger ones stop more writes. |
| A reader that was paused with its relays and contacts gets a stale page | Holds. In the twin no time passed, and every clock in reach says so. |

## A machine's generation

A host gives a virtual machine a new generation id when it goes back to a snapshot or is cloned, and keeps it at a restart. So there the twin fails.
QEMU's is a file under `/sys/firmware/qemu_fw_cfg`. It is now one of [the mark's signs](../bugs/disks/backup-of-the-seconds-before-a-crash.md): a folder is a copy if the id is known at both starts and differs.

The gain is small. Only root can read that file, other hosts have none, and a snapshot that resumes with its memory makes no start.
A host that draws a new id at every boot makes every boot a restore, which flags answers and loses nothing.

`TestAMachineOfAnotherGenerationHasACopy` uses a file of its own, with the layout of QEMU's `vmgenid.h`. No real virtual machine was tried.

# A moved folder and a restored one: ask, do not guess

**Problem.** Two faults had one root.

- A store of the first two releases has no [mark](../bugs/disks/restored-together.md). [Three rules about its file's times](../bugs/disks/unmarked-backups-pass.md) guessed
  whether it was a backup, and two tests showed backups that passed. Five such peers gave whole answers without a saved post.
- A folder that was only moved counted as a backup. Three in one set flagged it for a day, and nothing could end that.

In both, the folder has the same bits in the harmless case and in the harmful one. Only the operator knows which it is.

## Options

| Option | Verdict |
|---|---|
| More rules about times | A backup that is written over its own store keeps the file's time of birth, so none can work. |
| Refuse to start on a store without a mark | Safe and clear, but an app that embeds a peer would stop working at its upgrade. |
| A flag of `murmur node` | It would stay in the service's unit, and then vouch for every later restore. |
| Believe a copy of a folder that was closed cleanly | Most backups are made of stopped peers. |
| A request to the running peer | Every move would begin as a backup, and that would have to be undone in a running replica. |
| **A command on the stopped folder** | Chosen. It only writes a new mark, so it covers that folder once, and no later copy of it. |

A peer's store without a mark is now a copy, and the rules about times are gone. `murmur mark-latest` also clears
the store's note that it is a copy, so it works late: the owed sets then have restarted members that nobody objects to, and renew.
Fellows' stamps still count against a disk that is marked by mistake.

**Cost.** An upgrade from the first two releases takes one more step, without which answers are flagged. `murmur status` and the log name it.

Five real processes saved a post of 20 words under an earlier release, stopped, and started with this program. Each row is one run.

| From | The command | All 20 whole and right |
|---|---|---|
| 8135c49 | before the start, 17 ms a folder | after 4.6 s |
| e1afeaa | before the start | after 4.6 s |
| e1afeaa | forgotten | not in 50 s; the status says `copied_folder` |
| the same | then given | 4.4 s after the restart |
| 4aacf34 | not needed | after 4.2 s |

**Tests.** `TestAStoreFromBeforeMarksIsACopyUnlessItIsGivenOne`, and those in `folder_test.go`.

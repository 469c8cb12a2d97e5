Replaced by [the operator's word](../../decisions/moved-or-restored.md): a store without a mark is now a copy, whatever its file's times.

# Backups that an earlier release had made passed for the folders themselves

**Found by** reading what [the folder's mark](restored-together.md) leaves out.

**How it showed.** Five peers of an earlier release were backed up and upgraded. They saved a post, and were all put back to the backups. Whole answers then lacked it for 20 of 20 words.

**Cause.** Such a store has no mark, like one that is upgraded in place.

**Fix.** A store without a mark is judged once, by what the system says of its file before it is opened. It is a copy if

| | As after |
|---|---|
| the file was last written before it was born | `cp -a`, `tar`, `rsync -a` |
| it was born after its peer last joined, and written in one go: within a minute, and a second for each MiB | `cp`, `scp` |
| the folder has a mark | a restore over an upgraded store |

A store that is upgraded in place was born before its peer joined. If it was moved under the earlier release, that peer has written to it since.

**Rejected.** The time of birth alone, against a date in the store. The only date that both earlier releases keep is that of joining, so every folder that had ever been moved would be taken for a copy.

**Cost.** A move cannot be told from a restore. So a network whose folders are copied or unpacked and then upgraded, three or more of a set at once, is flagged for a day, as it would be after the upgrade.
That was the reason to leave this open at first. But the other choice is a wrong answer, and it is enough to upgrade first or to move one at a time.
A crash in the moment between a folder's first mark and its store's note of it makes that one folder pass for a copy.

**Left.** These still pass: a backup that is written over a store that was never upgraded, one on which the earlier release has run again, a copy that was slower than the bound and did not keep the times,
and one in a new folder on a file system that keeps no times of birth. A peer that has never stored has no date, so only the first rule tells its copies.

**Tests.** Those in `internal/copymark/unmarked_test.go`, and two in `known_unmarked_test.go` for what is left. With both earlier releases' programs, five peers that were upgraded in place flagged nothing. After a restore in each of the three ways, all 20 words were flagged and none was wrong.

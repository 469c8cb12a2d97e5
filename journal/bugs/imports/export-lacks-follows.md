# An export lacked its author's follows

**How it showed.** After an export, a purge and an import, the posts were back and the list of follows was empty. So it was after a move to another key or network.

**Cause.** An export lists `from:KEY`, which leaves out the records of sets. A purge takes every record of its author.

**Fix.** The export ends with the records of `has:follows`, as they are. An import treats each as a post, so ids, the rate, `--restore`, `--author` and taking it back need no rules of their own. It leaves out the keys that the list has, and those beyond its bound.

**Rejected,** by reasoning.

| Option | Why not |
|---|---|
| Let a purge spare follows | A cutoff covers ids by their dates, and an id does not show a set. Whoever leaves wants the list gone, and a thief can unfollow anyway. The commands now say that follows go. |
| A line with the keys, and `SetFollowed` for each | An old file would follow again everybody who was unfollowed since, and taking the import back would leave them. Each follow reads the whole list twice. |
| Import a pack as it is | Its entries have its date and no epoch of purges. After a purge the first unfollow would delete the pack, and the purge its entries. |

**Cost.** One more search for each export. A pack takes 16 slots when it is imported.

**Left out.** A published list of mutes. The mutes stay on their peer, which can publish them again.

**Test.** `TestAnExportBringsFollowsBackAfterAPurgeAndToAnotherNetwork`, and those in `cli/import_follows_test.go`.

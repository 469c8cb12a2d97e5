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

**What went wrong.** After an import was taken back, its peer showed the follows for up to 5 s more: only a set's record outdated its copy of the list, and a tombstone does not say what it deletes. Now any of its own does, which costs the next timeline one read of the list.

**Open then,** and [since fixed](../writes/unfollow-loses-to-earlier-follow.md). An unfollow leaves only the tombstone of one record, with no key. If the file's line is another record, nothing shows that its key was unfollowed, and the import follows it again (`TestKnownBugAnImportUndoesTheUnfollowOfAnotherRecord`). Neither cure was built:

| Cure | Why not |
|---|---|
| Publish the line though its key is followed already, so that an unfollow deletes it too | It helps only if the import came before the unfollow. And each file would add a record for each key, where readers have room for two. |
| Keep the keys that were unfollowed | Other devices would need them, so they would be public, and an unfollow would no longer erase the key. |

**Left out.** A published list of mutes. The mutes stay on their peer, which can publish them again.

**Test.** `TestAnExportBringsFollowsBackAfterAPurgeAndToAnotherNetwork`, and those in `cli/import_follows_test.go`.

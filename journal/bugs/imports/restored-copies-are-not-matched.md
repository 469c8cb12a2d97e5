# Exports from either side of a restore still made posts twice

**Found by** a tester, on processes, in 19 of 30 random runs.

**How it showed.** A post was restored and then edited. Under a new key, the exports from before and after gave both texts. So did an edited export after two restores of the first version. And a plain import brought back a deleted post, if the file had it a microsecond later.

**Cause.** Four rules matched a line with a post: by lineage, by text, by time, and by text a few microseconds away. Each allowed for one change, and none for an edit together with a restore.

**Fix.** One pairing replaces them. The lines and posts that have the same labels and payload, within a millisecond, are a family. They are paired by lineage, then by text and microsecond, then by text. What is left over may be an edit of the other, if their time is rare or there is another sign. A delete likewise counts for any time within a millisecond.

**Cost.** A line is left out, and listed, if it is left over beside an edited post that the file lacks. With `unless_deleted`, the delete of another post of the same millisecond now counts.

**Left.** Among several posts of a whole second or day, a restored and edited one is matched only if just one line is left over. Otherwise nothing says whose edit it is, and to leave out every such line would drop a day's other posts (`TestKnownBugAnImportDoublesARestoredAndEditedPostAmongOthersOfItsSecond`).

**Tests.** `cli/import_matching_test.go`. Its seeded test mixes posts, replies, edits, deletes, exports and imports on two keys. It failed on 3 of 10 seeds before, and on none of 60 after.

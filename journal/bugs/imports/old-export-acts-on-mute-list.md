# An earlier release's export adopted or republished a list of mutes

Found by a tester, by upgrading a network with its own export.

**How it showed.** The file had the records of a published list among its posts. Its import made the live list a part of the import, so taking that back deleted the list. With `--restore` or `--author` it published withdrawn keys again.

**Cause.** The import looks for a post with `from:KEY`, which no longer lists the records of sets. It made up for that only for follows, so a record of mutes passed for a missing post.

**Fix.** The reader leaves out any record of a set that has the label of mutes, and counts it.

**Not healed.** A list that an import has adopted already goes when that is taken back. `murmur mute-list publish` makes it again.

**Test.** `TestAnImportLeavesOutAListOfMutes`.

# A stream missed the delete of a post whose author was then muted or excluded

**Found by** two independent, model-run tests, of answers and of recorded histories.

**How it showed.** A stream of two authors never said `deleted` for a post that it gave, once the reader had muted its author. Nor did `storm -from:@bot`, once the author had taken that name.

**Cause.** A muted author's shard was not read. And only the former bearers of an included name had their deletes looked for, not the new bearers of an excluded one.

**Fix.** A muted author's shard is read while the stream holds a post of theirs, and its results are dropped. The plan looks for the deletes of every shown author whom a name no longer lets in.

**Cost.** One more shard is read for each such author, until their posts are deleted or let go.

**Test.** `TestAStreamReportsDeletesOfAuthorsThatItNoLongerShows`.

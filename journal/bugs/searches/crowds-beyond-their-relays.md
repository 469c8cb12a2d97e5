# Searches that need more than their servers can send are flagged

**Open.** **Found by** [the lab's runs](../../../docs/verify/performance.md).

**How it shows.** A crowd that needs more than all of its relays can send gets flagged answers. So can later pages of a hot tag, and searches among hundreds of authors or through a million postings.

**Cause.** Each peer keeps to its upload, and a search that has no quorum's pages in time is flagged.

**Tried.** [What keeps first pages whole](../load/hot-tag-collapses.md) under strain, at the cost of later ones.

**Tests.** `TestKnownBugACrowdForTheLargestPostsOutrunsItsRelays`, `TestKnownBugLongPagesAreFlaggedWhereRelaysAreShortOfUpload` and `TestKnownBugAFirstSearchForManyAuthorsIsFlagged` show small cases.

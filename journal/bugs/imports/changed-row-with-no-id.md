# A changed row with no id is imported as another post

**Open.** **Found by** the project's own documents.

**How it shows.** A table has times in whole minutes, or dates alone, and neither ids nor edit times. One row's text is changed, and the file is imported again. Both texts show.

**Cause.** The file has the same bytes as if its author had written both posts, so [no rule can tell](../../decisions/what-cannot-be-fixed.md). Taking it for an edit would delete true posts, and was not tried.

**Test.** `TestKnownBugAChangedRowWithNoIDIsImportedAsAnotherPost`.

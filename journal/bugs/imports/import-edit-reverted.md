# A post that was edited back kept its withdrawn text

Found by an independent, model-run test of imports and the page.

**Cause.** The restored text made the first post's id again, which the importer itself had deleted.

**Fix.** [The mark](import-old-file-deletes-newer.md) holds the time of the edit, so each version has an id of its own.

**Test.** `TestAnOlderArchiveDeletesNothing`.

# A newer archive duplicated posts, and brought back deleted ones

Found by an independent, model-run test of imports and the page.

**How it showed.** A quoted account was renamed, a mention lost its link, or the API gave milliseconds where the archive had seconds. The post then came twice, or came back.

**Cause.** A post was known by its rendered text and its microsecond, and others were looked for only if the file marked an edit.

**Fix.** It is known by [its source's id](import-old-file-deletes-newer.md) within its second. A delete of that moment holds it back, and `unless_deleted` now takes a time in whole seconds
for any within it. A dry run's lines keep the id and the edit. A text that an earlier release read differently is recognised and left as it is, where it used to be replaced.

**Left.** A tombstone does not say which post it was. So a post that was never published is held back if another of its second was deleted.

**Tests.** `TestAnotherExportOfAPostIsThatPost`, `TestWhatAnImportDoesWithAPost`.

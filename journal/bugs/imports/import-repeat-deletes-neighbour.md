# Repeating an import deleted an unrelated post of the same minute

Found by an independent, model-run test of imports and the page.

**Cause.** An edited row replaced the one other post of its time, even if its own text was already there.

**Fix.** [Only a marked older version is deleted](import-old-file-deletes-newer.md). In a file whose times are whole minutes, another post of that time holds nothing back either.

**Test.** `TestWhatAnImportDoesWithAPost`.

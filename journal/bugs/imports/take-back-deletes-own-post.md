# Taking an import back deleted a post that no import had made

Found by an independent, model-run test of the fixes to imports and queries.

**Cause.** An import adopted any post with the same text in the same second, such as one that a cross-poster had also made here.

**Fix.** It adopts only a marked post, or the very one that an earlier release would have made of the record. A file with a post's exact text and microsecond still makes that post its own.

**Test.** `TestWhatAnImportDoesWithAPost`.

# An older archive replaced a text that had been edited back

Found by an independent, model-run test of the fixes to imports and queries.

**Cause.** The first post already had the latest text, so it kept its old mark, and the edit in between looked newer.

**Fix.** A later edit replaces its post even if the text is the same. **Test.** `TestWhatAnImportDoesWithAPost`.

# In a file of whole minutes, an edit was published beside its old text

Found by an independent, model-run test of the fixes to imports and queries.

**Cause.** An unmarked post of the same time held an edit back only if the file had seconds.

**Fix.** It always does, and the command says so. **Test.** `TestWhatAnImportDoesWithAPost`.

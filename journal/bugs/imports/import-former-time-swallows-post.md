# An import took one post of its file for an earlier copy of another

Found by an independent, model-run test of the fixes to imports and queries.

**How it showed.** With a `timezone` column and a text repeated one offset apart, a first import counted 120 posts and published about 100.

**Cause.** Earlier releases ignored that column, so one record's former time was another's true one.

**Fix.** A former reading that is also a post of the file does not count. **Test.** `TestAFormerReadingThatIsAnotherPostOfTheFileIsNoCopy`.

# Rows of one id were not joined if their time was spelled differently

Found by an independent, model-run test of the fixes to imports and queries.

**How it showed.** A post that a later row marked private was published.

**Cause.** Rows were joined by their id and the text of their time.

**Fix.** They are joined by the second that it means. **Test.** `TestAnIDMeansOnePost`.

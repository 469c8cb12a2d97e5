# A resumed import left out the rest of a thread whose ids a spreadsheet had rounded

Found by an independent, model-run test of the fixes to imports and queries.

**Cause.** The posts got one mark, and each took the others for versions of itself.

**Fix.** An id with an exponent is no id, and another post of the same file is never a version. **Test.** `TestAnIDMeansOnePost`.

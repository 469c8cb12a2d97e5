# The span of `#ﷺ` covered only its sign

**Found by** an independent, model-run test of answers.

**How it showed.** A search for the span got a 400.

**Cause.** `ﷺ` folds to four words. The tag ends after the first, inside that one character, and its end was rounded down.

**Fix.** It is rounded up. That costs nothing.

**Test.** `TestAHashtagThatEndsInsideACharacterTakesAllOfIt`.

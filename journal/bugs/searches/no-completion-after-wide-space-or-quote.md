# Nothing was completed after an ideographic space, or within a phrase

Found by a tester, by trying a public report.

**How it showed.** `台風 #地震` got nothing if its space was U+3000, and nor did `regatta "power out` or `regatta NOT ligh`.

**Cause.** The last word was cut off by rules of its own, which knew only ASCII signs. What stood before it was then searched for as it was: the prefix went inside an open quote, and a last `NOT` or `AND` was a word.

**Fix.** The cut looks at folded text, as the parser does. The parser also finishes what stands before the word.

**Left.** A word after an apostrophe, as in `l'élec`, and Korean words are not completed.

**Tests.** `TestTheLastWordThatIsBeingTyped`, `TestWhatStandsBeforeAWordIsFinished`, `TestAPhoneCompletesWithin50ms`.

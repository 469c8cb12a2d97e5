# A busy peer refused searches

**Found by** a reading of the manual, which itself called this a breach of promise 3.

**How it showed.** The 257th search at once got a 503, where an answer is promised that says which shards responded.

**Cause.** A read that [the turnstile](../../decisions/shedding.md) kept out had two endings: a flagged answer if the peer took itself to be in a cut, and otherwise a refusal.

**Fix.** It always gets the flagged answer. The guess at a cut is gone.
An independent test then found that half of the requests for trends were made all the same, and ended in an error. That is mended.

**Cost.** Callers get no `Retry-After`, and cannot tell overload from a cut by the answer.

**Left.** Searches of over 8 KiB are still refused past a bound on their bytes, since decoding one is most of what an empty answer costs. `TestKnownBugAFloodOfSearchesAmongManyAuthorsIsAnsweredLate` has that case.

**Test.** `TestABusyPeerAnswersEveryRead`, which replaces the expected failure. `TestAPeerShedsTheSearchesThatItCannotAnswer` now counts answers that are flagged at once, where it counted refusals, and has the same limits.

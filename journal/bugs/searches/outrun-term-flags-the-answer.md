# A term that lost the race flagged the answer

Fixed. **Found by** a log of every read in `tail-words`, which was made to explain its slow searches.

**How it showed.** A search for `nwoke i` had a whole page from `nwoke`, and was `partial` with `i` missing and covered. All seven holders of each shard of `i` had answered.

**Cause.** A post of `i` was marked, so its scan asked for the proof. The other term then won, and the race ended that read. A result without its proof is in dispute, a dispute makes a coverage doubtful, and a doubtful shard is reported missing.

**Fix.** The race ends its losers with a cause of its own, and a scan that ends so keeps the doubt that it had before its proofs. Its results are never used.

**Test.** `TestATermThatWasOutrunFlagsNoAnswer`.

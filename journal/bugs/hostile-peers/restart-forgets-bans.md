# A restart made a juror forget earlier bans

**Found by** the project's own documents.

**How it showed.** A juror that had restarted voted for ten minutes against a place that had been banned before. Once eight of sixteen had restarted, the next ban was a first one again.

**Cause.** Bans were kept only in memory. A peer learnt those in force again from its neighbours, but nobody passes on one that has ended.

**Fix.** The store has each place's number of bans and the end of the last, under a new key. A ban in force is still learnt again with its votes, and is not counted twice.

**Rejected.** Saving bans in force. A peer that starts with a wrong clock would obey one that has ended.

**Cost.** One more small value is written with each ban. What earlier releases forgot stays forgotten.

**Test.** `TestTermsDoubleAcrossAJurorsRestarts`.

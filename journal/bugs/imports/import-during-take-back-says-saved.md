# An import during another's take-back was told `saved`, and its posts were then deleted

Found by an independent, model-run test of the clients.

**How it showed.** While one import was being taken back, a newer archive was imported. It exited with 80 posts saved, and seconds later none showed.

**Cause.** Only a purge of the same import's name refused the offer. Otherwise the old receipt was returned before any purge was consulted, and the running take-back had fixed its members already.

**Fix.** An offer gets 503 if any running purge covers its post, a purge of all too.
Sparing the post instead would race with a delete that has begun.

**Test.** `TestAnImportIsNotToldSavedOfAPostThatIsBeingDeleted`.

# An export of long posts failed on a healthy network

**Found by** an independent, model-run test of answers.

**How it showed.** An export of 2,000 posts of 400 characters exited 3 each time, on seven idle peers.

**Cause.** A page of records ends at 24 KiB, and one of references goes on. The reader took the further references for dissent, fetched the same records from more holders, strained them, and flagged the answer.

**Fix.** A page is full by its count or by its bytes, in one function, `isFull`. The merged page then ends above the first reference that nobody has sent, so the next read hears that dissent out, and withholders gain nothing.

**Rejected.** Ending pages of references where the records would end. A live search, which holds most records already, would then read long posts in short pages.

**Test.** `TestAPageThatIsCutByItsBytesIsNotFetchedAgain`. Before the fix, 610 records were sent for 100 results.

# A resumed import skipped posts and counted them as imported

Found by an independent, model-run test of imports and the page.

**Cause.** The place reached was kept in a cache file under the identity's name, which can come to stand for another key. Skipped posts were counted as saved without a look.

**Fix.** There is no such file. Each run offers every post, so each count comes from the peer, and each post is noted under the import again.

**Cost.** Going on costs a search for each post that is already there.

**Test.** `TestImportResumes`, which used to move that file's number and now demands that every post is offered.

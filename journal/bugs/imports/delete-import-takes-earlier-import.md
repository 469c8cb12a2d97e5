# Taking back a newer archive's import deleted the earlier import too

Found by an independent, model-run test of imports and the page.

**Cause.** A post was noted under every import that offered it, and a purge deleted all that was noted under its name.

**Fix.** A purge gives up the notes of posts that another import has too, and reports them as spared. So a post goes with the last import that has it, also in
folders of earlier releases. A new version is noted under the imports of the one that it replaces.

**Rejected.** Giving each post to the first import alone would make taking back the first delete most of the second.

**Test.** `TestAPostGoesWithTheLastImportThatHasIt`.

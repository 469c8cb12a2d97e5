# Taking back one of two imports deleted the posts that were edited between them

Found by an independent, model-run test of the clients.

**How it showed.** Two archives held the same post, once edited. Taking back the newer left no version of it, if the older had no ids, or was imported second.

**Cause.** A new version joined the old one's imports only by a mark of its source, which posts without ids lack. And an import that found a later edit offered nothing, so that edit was never noted under its name.

**Fix.** A draft names the posts that it `replaces`, and joins their imports. An import that finds a later edit offers that edit, which publishes nothing, and still counts its own version as left out.

**What it does not heal.** Imports that were made before. Running the older one again notes the edits that have marks.

**Test.** `TestAnEditedPostStaysWithTheImportThatHadItsOldText`.

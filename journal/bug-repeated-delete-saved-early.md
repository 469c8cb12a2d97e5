# A repeated delete is called saved while its post still shows

Still open. **Found by** the project's own documents, which had [reasoned it out](admission.md) but not seen it.

**How it shows.** A term takes no tombstones, the deleting device leaves, and the eight peers around the author's shard leave one by one. Another device repeats the delete and gets `saved`. A whole answer still has the post.

**Cause.** The duty to deliver a tombstone is kept by the holders that saw the delete begin. Repair copies the tombstone and not the duty, and the tombstone does not name the post's terms.

**Fix.** None was tried.

**Expected to fail.** `TestKnownBugARepeatedDeleteIsSavedTooEarlyOnceItsHoldersHaveChanged`.

# Posts of the first release lack the newer spellings

Still open. **Found by** the project's own documents.

**How it shows.** `obrien` finds a new post with "O'Brien", and not one that the first release stored. The answer is whole.

**Cause.** The second reading adds terms when a post is published, and nothing indexes a stored post again.

**Fix.** None was tried. Each such post would need an admission for its new shards.

**Expected to fail.** `TestKnownBugPostsOfTheFirstReleaseLackTheNewerSpellings`.

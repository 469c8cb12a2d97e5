# An import brought back a post whose delete was pending

Found by an independent, model-run test of the clients.

**How it showed.** Posts were deleted offline, and a newer archive was imported as the connection returned. Their edited texts were published.

**Cause.** The importer asked only the network, which still had the old versions, and so took the edits for replacements.

**Fix.** Just before it offers a replacement, it looks at this peer's pending deletes and then fetches the old version. `unless_deleted` counts pending deletes too.

**Left.** A delete that is pending on another device cannot be seen.

**Test.** `TestAnEditDoesNotOvertakeAPendingDelete`.

# At the disk limit, deleting posts freed next to nothing

Found by an independent, model-run test of earlier tests' leads.

**How it showed.** After 958 deletes on a client with `--max-disk 2MB`, 12 new posts fitted.

**Cause.** A delete replaces a receipt or a posting with a small value. The limit counts pages, and bbolt merges a page only after a `Delete`, so each nearly empty page stayed in use.

**Fix.** A checkpoint deletes a key before it puts a smaller value under it.

**Cost.** One more lookup for each edit of a checkpoint. Pages that were left nearly empty before are merged only when one of their entries next shrinks or goes.

**Test.** `TestSmallerValuesMakeRoom` in `internal/store`.

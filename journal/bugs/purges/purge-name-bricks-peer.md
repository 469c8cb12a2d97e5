# A purge with a NUL in its name crashed the peer at every start

**Found by** an independent, model-run test of the write path.

**How it showed.** `{"import": "old\u0000"}` was stored, and panicked the peer then and at each start.

**Cause.** Only publishing checked an import's name. The name is a key prefix that ends in a zero byte, and a post's ID begins with one, so the order matched notes of `old` and cut their IDs short.

**Fix.** Both paths use `api.CheckImportName`. A stored order that fails it, or whose identity is gone, is passed over at the start, so such folders open.

**Test.** `TestANameThatNoImportCanHaveStopsNoPeer`.

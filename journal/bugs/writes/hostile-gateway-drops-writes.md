# A hostile gateway can call a write saved and drop it

**Found by** a model's reading of the project's own documents. Still open.

**How it showed.** The module returned `saved` for a post that no peer had.

**Cause.** All that the module knows of the network comes from its one gateway.

**No fix with one gateway.** A read-back is answered from the bytes that the app has just signed. Signed acknowledgements would not help, since the app cannot learn whose keys are the replicas'.
An app that needs to know fetches the post through a second gateway.

**Test.** "a lone gateway that drops a post cannot be told from one that has saved it", in `js/murmur.test.mjs`, runs both cases and compares what the module returns.

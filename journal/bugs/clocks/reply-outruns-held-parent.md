# A reply named the id that its held parent then lost

**Found by** a review of the known issues, and by five of 64 runs of `TestRepliesStayTrue…` with other seeds.

**How it showed.** A post was held for its date or for a purge. Its reply went out, or was confirmed first. The confirm then gave the post a new id, and the reply named one that never existed.

**Cause.** A reply took its parent's new id only if it was itself confirmed later, and only for its date.

**Fix.** An unsent reply waits while a post above it in this device's outbox may yet be made anew. If one has been, the reply is signed again with the same date, and its first id leads to that one as after a confirm.

**What went wrong.** The first try made the reply anew by the code of a confirm. That passes every purge which the device has heard of, so an unconfirmed reply would have escaped one. It now keeps its epoch and its caution. The second try told a new post by its date, and so missed a reply that a confirm had dated back. The task now says whether this peer dated the post. A draft with a date of its own is left as it is, since another device may have published it.

**Cost.** Such a reply is `pending`, as for the network, until its parent is confirmed or cancelled.

**Left.** A reply from another device, or by an app, to an id that was never public keeps that id.

**Tests.** `writes/heldparents_test.go`. The seeded test now demands the parent's present id of every reply.

# A newer export of Meta's published an edited post beside its old text

**Found by** an independent, model-run test of the clients.

**How it showed.** A member took an address out of a caption and imported a newer export. Both texts were then public, even with `--newest`.

**Cause.** Another post of the same second counted only against a row with an id or an edit time, and Meta's exports have neither.

**Fix.** Any post of such an export may be an edit. It is left out as "perhaps already there", and `--newest` replaces the other post, if that has [the mark of the same service](../writes/newest-deletes-other-services-post.md).

**What is left.** In a table without ids or edit times, a changed text is still another post: its times are anyone's, and unrelated posts share them. Pairs that were doubled earlier stay until one is deleted.

**Cost.** A cross-post of the very same second with another text is left out, and listed.

**Test.** `TestANewerExportOfMetaDoublesNoEditedPost`.

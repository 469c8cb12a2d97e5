# An older archive deleted a post's newer text

Found by an independent, model-run test of imports and the page.

**How it showed.** Importing a newer archive and then an older one left the withdrawn text. With two devices no version was left.

**Cause.** Any other post of the same time was taken for an earlier version, and deleted on the word of this peer's own old receipt.

**Fix.** An imported post carries a mark: a hash of its id at the source, and the time of its edit. Only a post with the same id and an earlier edit is deleted, and only
after the new one has been fetched back from the network.

| Rejected | Why |
|---|---|
| Notes on the importing peer | Another device, or a restored folder, would know nothing. |
| A mark only on edited posts | The unedited one that it replaces would still be known by its second alone. |

**Cost.** 25 to 34 bytes a post. A mark changes the post's id, so each post needs a search of its second first, and a second one for deletes. An import waits, and then stops,
while the author's shard is flagged. Posts of earlier releases have no mark, so replacing them takes the member's word, `--newest`.

**Tests.** `TestAnOlderArchiveDeletesNothing`, `TestWhatAnImportDoesWithAPost`.

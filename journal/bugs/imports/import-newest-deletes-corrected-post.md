# `import --newest` deleted a post that was corrected here, and left no version

Found by a tester, by reading the import's plan, and shown on processes.

**How it showed.** A post from Threads was imported and then corrected with `murmur edit`. The same export again advised `--newest`, and with that the post was gone in both texts.

**Cause.** An import knew a post by its text and time. The corrected post had another text, so it passed for an older version. The row had the first text, and so the very same id: it was `saved` at once, and the "older version" that was then deleted was that id.

**Fix.** `survey.kinship` says what one of the network's posts is to a row. One that the member has edited since the row's edit is never older, whatever the flags. Meta gives no times of edits, so there any correction stands. And `offer` never deletes the id of its own receipt.

**Cost.** A corrected post's text no longer says which row it came from. So a row is left out, and listed, beside a corrected post of its moment, unless that has another row's mark or the row would get its very id. Only the peer could tell more, by signing each row, and for an edited row not even it.

**Not healed.** A post that was deleted so. `--restore` publishes the file's text again.

**Test.** `TestNoImportUndoesALaterCorrection`.

# An archive's old edit deleted today's correction

Found by a tester, by reading the import's plan, and shown on processes.

**How it showed.** An imported post was corrected to remove a phone number. A newer archive had an edit of that post from years before. The import deleted the corrected post and published the number again. A spreadsheet's copy of the file published the first text beside the correction.

**Cause.** The file's edit was compared only with the time in the stored mark, and an edit keeps its payload. Rows without a mark were matched by text alone.

**Fix.** A correction counts as a version with its own time. A corrected post with a row's mark is that row's, even if its text is now another row's. See also [the same with `--newest`](import-newest-deletes-corrected-post.md).

A plan can wait for hours, for the rate or the network. So the import looks again before it offers and before it deletes, at the network and at its peer's pending edits. If the correction came after the offer, it deletes its own new post and keeps the old.

**Cost.** One more look at the network and the outbox for each post that is replaced.

**Left,** and [since fixed](import-deletes-pending-correction.md) for a pending one. An edit that is pending on another device, or comes between the last look and the delete, is lost with its post, as under any delete (`TestKnownBugAnImportDeletesACorrectionThatIsPendingElsewhere`). The cure is to replace by an edit that bears the source's date, so that the later one wins everywhere. That was not built: an edit keeps its payload, which holds the mark's time, and imports and late deletes track versions as separate posts.

**Tests.** `TestNoImportUndoesALaterCorrection`, `TestACorrectedPostIsKnownByItsMarkAmongThoseOfItsSecond`, `TestAnImportYieldsToACorrectionThatIsMadeWhileItRuns`. `TestAnEditAtTheSourceReplacesAnEarlierCorrection` has the other order.

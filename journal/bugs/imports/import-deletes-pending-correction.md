# An import's replacement took a correction that was pending elsewhere

**Found by** the fix of [a like bug](import-undoes-later-correction.md), which left this case.

**How it showed.** A laptop corrected an imported post while it was offline. A desktop then imported a newer archive, whose edit of that post was years old, and replaced the post. The laptop's edit met the tombstone and ended, so the archive's text stayed.

**Cause.** A replacement has a new id, and an edit goes by the id alone. Deletes already looked for the later versions of their post.

**Fix.** An edit that has been pending, and meets a tombstone, looks for a post of its second with its mark and a later edit at the source. It is signed for that post with its own date, unless that post's text is the later. If the marks cannot tell, as after `--newest`, it is held as `version`. A post that the member deleted has no such successor, so a delete still wins.

**Rejected.** Replacing by an edit with the source's date. An edit keeps its payload, so the mark would go stale, and stored imports would need both rules.

**Cost.** Two searches for such an edit, or 60 if its post's time is in whole minutes.

**Left.** A correction that is saved after the import's last look, and before its delete arrives, goes with its post (`TestKnownBugAnImportDeletesACorrectionThatCrossesItsDelete`). That takes an outage in that very moment. The delete could hand the correction on, but nothing tells it from a delete that the member meant.

**Tests.** `TestACorrectionThatIsPendingElsewhereOutlivesAnImport`, `TestAPendingCorrectionOfADeletedPostGoesToNoOther`, `TestAPendingCorrectionIsHeldIfItsPostMayHaveBeenReplaced`.

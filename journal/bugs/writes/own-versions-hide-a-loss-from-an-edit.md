# An edit no longer asked its own words, and brought back a deleted post

**Found by** a tester, on processes. db033ffa had brought it, and no release has it.

**How it showed.** A laptop posts a typo, and a phone corrects the post and deletes it. The shards of the author and of the typo are lost. The laptop then makes the same correction. 19 of 20 posts came back, though the corrected word's shard had their deletes.

**Cause.** [An earlier fix](offline-writes-leave-old-text-after-a-loss.md) added the device's own earlier versions to those that an admission had met. The next steps took those for the author's shard's, and so saw no loss to look into.

**Fix.** They are added last. The tester's script then brought back none of ten.

**Left.** Five steps now follow an admission, and their order matters. One step that gathers every version first would be safer.

**Test.** `TestAnEditMeetsADeleteThatOnlyItsOwnWordsStillHold`. Its first form edited online and passed without the fix, since that request found the delete by itself.

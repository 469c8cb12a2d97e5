# After a loss, an offline edit brought back a deleted post

**Found by** a tester, who was trying to break the fix that lets a waiting edit go out under a flag. The sixth release has it too.

**How it showed.** A laptop was offline, and added a word to two posts. The phone then deleted one and edited the other, and the author's shard was lost. When the laptop returned, whole answers for the added word showed both of its texts.

**Cause.** The job did read the tombstone or the later edit under the post's old word. But it only asked whether that was a rival guess, and otherwise let its admission stand.

**Fix.** It meets whatever supersedes it there, as a draft's job does, by the same function. For a retraction it first asks the ring for the edit.

**A failed attempt.** The first form kept that search from repeating by the mark that a draft's own look at its terms sets. That look can go by the edit's new word, which has no trace, so a search that failed once would not have been made again. We saw that by reading.

**Cost.** A pass of the ring where the later edit has dropped the old word.

**Test.** `TestAnOfflineEditLosesToLaterWritesThatItsShardHasLost`.

**Left.** Another tester brought a deleted post back all the same. One device reworded it, the offline one edited it later, and a third deleted it. That is [fixed since](edit-misses-a-lost-rewording.md).

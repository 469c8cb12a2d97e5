# After a loss, several offline writes of one post left an old text

**Found by** a tester, who tried sequences of edits and deletes on processes.

**How it showed.** All writes were `saved`, and whole answers still had

1. the first text, after two offline edits;
2. another device's text, after an offline edit and then a delete that went out under the flag.

**Cause.** An edit knows only the version that it was made from, and relies on the author's shard to name the others. The second edit was made from the first, which it dropped from the outbox once it was saved itself, so nothing went to the original's words.
The delete looked for an unknown edit under the words of its newest version, which had never left the device.

**Fix.** An edit that has met a loss or a doubt also displaces the device's saved version, and those that its other pending edits were made from. A delete asks the words of every version that it knows.
Letting every edit carry all of its forerunners would do too, but a long row of offline edits would then cost its square with no loss at all.

**Cost.** Under a flag, a read for each version that a delete has replaced. A delete that finds another device's edit that way waits for the flag's end, as one without an edit of its own always did.

**Test.** `TestOfflineWritesInARowLeaveNoOldTextAfterALoss`, with seven sequences, under the flag and after it. The tester's script passes too.

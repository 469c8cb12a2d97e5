# A restart undid `accept-loss`

**Found by** a review of the code.

**How it showed.** Three replicas are lost, and the operator accepts that on every peer as soon as answers name the gap. The peers are then restarted. The command had succeeded, but the range stayed flagged for its day.

**Cause.** A range stops waiting only once it can save, and its roll call is 15 s old. Until then the operator's word was only in memory.

**Fix.** Its time is on disk before the command returns. It covers only waits that had begun by then, and [ends with a break](acceptance-covers-a-later-loss.md). A time that lies in the future at a start is ignored, since a fast clock would otherwise accept losses that are yet to come.

**Left.** The word can come too early. Given in the very second in which answers first named the gap, it left the range flagged in one run of three, probably as some holders dated their wait later. Status then still reports the problem, and a second command is needed.

**Test.** `TestARestartDoesNotUndoTheAcceptanceOfALoss`, which also shows that a later loss is flagged.

# A slow clock's offline edit of a post was lost

**How it showed.** A phone started offline with a clock that was an hour slow, and edited a post a minute after the laptop had. Once it was online the post kept the laptop's text, and nothing was pending.

**Cause.** The later revision wins, and a revision is a date. The phone's job took the laptop's edit for the later, carried that on and ended.

**Fix.** An edit notes whether its date is an unconfirmed clock's. If its admission then shows another device's edit that supersedes it, it is held as `version`. A confirm signs it anew with the present time. The device's own later edit or delete ends it.

A fast clock did the reverse: its earlier edit replaced a later one that was saved. So such an edit also reads its post once it is admitted. It beats an edit that its device has not seen only if the lease clock shows that it came after that one.

**Rejected,** by reasoning.

| Option | Why not |
|---|---|
| Date the edit anew, from the time that has passed since | A slow clock is often put right as its device comes online, and the lease clock counts that jump as time that has passed. The running clock leaves out a phone's sleep. After a restart [nothing tells](clock-behind-redates-offline-writes.md). |
| Sign it anew without a question | An edit of last week would undo yesterday's, with every clock right. |

**What went wrong.** At first only a later edit ended a held one. With two held, a delete took the place of one, and the other looked for the tombstone just before it came, and stayed held.

**Cost.** One more read for such an edit. A device with a right clock is asked too, if it started offline and its edit really is the earlier, or if it has restarted since.

**Test.** `TestASlowClocksLaterEditOfAPostIsHeld`, `TestAFastClocksEarlierEditOfAPostUndoesNoLaterOne`, `TestALaterWriteOfItsPostEndsAHeldEdit` and `TestARightClocksLaterEditsOfAPostWinUnasked`.

# A slow clock's offline edit of a post was lost

**How it showed.** A phone started offline with a clock that was an hour slow, and edited a post a minute after the laptop had. Once it was online the post kept the laptop's text, and nothing was pending.

**Cause.** The later revision wins, and a revision is a date. The phone's job took the laptop's edit for the later, carried that on and ended.

**Fix.** An edit notes whether its date is an unconfirmed clock's. If its admission then shows another device's edit that supersedes it, it is held as `version`. A confirm signs it anew with the present time. The device's own later edit or delete ends it. No round was added, since an edit already asks its author's shard first.

**Rejected,** by reasoning.

| Option | Why not |
|---|---|
| Date the edit anew, from the time that has passed since | A slow clock is often put right as its device comes online, and the lease clock counts that jump as time that has passed. The running clock leaves out a phone's sleep. After a restart [nothing tells](clock-behind-redates-offline-writes.md). |
| Sign it anew without a question | An edit of last week would undo yesterday's, with every clock right. |

**What went wrong.** At first only a later edit ended a held one. With two held, a delete took the place of one, and the other looked for the tombstone just before it came, and stayed held.

**Cost.** A device with a right clock is asked too, if it started offline and its edit really is the earlier.

**What is left.** A fast clock's edit beats a later one of another device, if its date has come by the time that it is online. That one was saved, and the member sees the text change.

**Test.** `TestASlowClocksLaterEditOfAPostIsHeld`, `TestALaterWriteOfItsPostEndsAHeldEdit` and `TestARightClocksLaterEditsOfAPostWinUnasked`.

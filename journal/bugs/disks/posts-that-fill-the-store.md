# Posts that filled the store stayed pending

**How it showed.** A client took posts offline until it reached `--max-disk`. Back online, they stayed pending for good, and their identity could not be removed.

**Cause.** A post's task grows as it is admitted, and its receipt and recheck are larger still. The limit refused those updates as it does a new post.

**Fix.** A member's write meets the limit only as it enters the outbox. Its later updates are marked as begun, and pass it.

**Rejected,** by reasoning.

| Option | Why not |
|---|---|
| End with a bare receipt, and no recheck | It needs no room, but nobody would look for such a post again. |
| Use the reserve, as deletes do | Receipts stay, so on a disk that is really full they would take the deletes' room for good. |
| Set the room aside as a post is accepted | The sum over the outbox would have to be kept across restarts, for a size that is known only at the end. |

**Cost.** The store can pass its limit by the receipts and rechecks of one outbox, 1,024 writes. It then takes nothing new until it is below it. On a disk that is really full, pending posts still wait for room.

**Tests.** `TestPostsThatFillTheStoreAreSaved`. `TestKnownBugTheReceiptsOfPendingPostsPassTheLimit` shows the cost: 234 kB under a limit of 66.

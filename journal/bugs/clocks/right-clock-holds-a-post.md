# A laptop with a right clock held its posts after a sleep

**Found by** `TestThreeLaptopsWakeBeforeTheRest`. It was a regression of [the hold for a slow clock](slow-clock-dates-a-post-early.md).

**How it showed.** Three laptops woke before the rest, posted, and slept again. Once all were awake, the posts stayed held as `clock`.

**Cause.** The three were cut off, so their clocks were not confirmed. The second sleep was one that the system did not count, as in a virtual machine, so it looked like a step of the wall clock. Every step forward was taken for the correction of a slow clock.
Two more causes of the kind turned up by reading. A pause of the process between dating a post and accepting it counted as an error of the clock. So did the drift of a clock over a weekend.

**Fix.**

| Cause | Now |
|---|---|
| A step forward | The clock remembers from when it was confirmed to be right, until it is set back or found wrong. If that was before the post, a step is time that has passed. |
| A pause | The error is measured at the reading that was taken when the post was accepted. |
| Drift | The 2 s grow by 100 parts in a million of the wait. |

**Rejected.** Taking every step for a stop. A device without a battery clock boots with the time of its last shutdown, and is put right by a step. That is the commonest slow clock.

**Cost.** A post that has waited 40 hours may go out dated 16 s early. So may, by any amount, one whose confirmed clock stood still in a stop and was put right only after the post.

**What is left.** A peer that starts offline, posts, and then meets a stop that its system does not count still asks. Nothing tells that from a slow clock. Linux, Android, macOS and iOS count their own suspends.

**Tests.** The one above, `TestOnlyAClockThatMayHaveBeenSlowHoldsAPost` and `TestAClockWasRightFromItsConfirmationUntilItIsSetBack`.

`TestKnownBugARightClockHoldsAPostAfterAnOfflineStartAndAStop` shows what is left.

# A later edit to the text that a post showed lost to an earlier edit

**Found by** a tester, by reading.

**How it showed.** An offline phone edited "ferry at nine" to "ferry cancelled". The laptop then put "ferry at nine", and got `saved`. When the phone returned, the post said "ferry cancelled".

**Cause.** An edit to the present text wrote nothing, so nothing had its date. The repeat of a pending edit kept the first request's date in the same way, and lost to another device's edit between the two.

**Fix.** Every request signs a revision with its own date. The repeat of an edit that has not gone out takes that one's place, by the same step as a confirm, so it takes no second slot and is listed once.

**Rejected.**

| Option | Why not |
|---|---|
| Write nothing if this device made the present version, and has been online since | It cannot know what is pending elsewhere. One case of the test is just that. |
| Reply `unchanged` | The member's last word would still lose. |
| Let replicas take such an edit without a slot | It goes to every term, so anyone could write without limit. |

**Cost.** An edit to the present text takes a slot, can get a 429, and makes the post show as edited. A repeat after a lost reply is such an edit. The repeat of a pending edit changes its pending id.

**Tests.** `TestAnEditToThePresentTextBeatsAnEarlierPendingOne` and `TestTheRepeatOfAPendingEditTakesItsPlaceAndIsLater`. `TestAnEditTakesASlotAndBadOnesChangeNothing` had demanded that such an edit is free.

`TestTheLastWordOnAPostWinsAmongCancelsWrongClocksAndRestarts` mixes such edits with deletes, cancels, outages and wrong clocks. Its first form had rounds of 30 steps, and passed on the faulty release for 12 seeds of 12, since later edits covered every loss. With rounds of 8 it fails there for 3 seeds of 9, and passes for 120 with the fixes.

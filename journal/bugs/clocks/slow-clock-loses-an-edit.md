# A wrong clock's offline edit of a post was lost, or undid a later one

**How it showed.** A phone started offline with a clock that was an hour slow, and edited a post a minute after the laptop had. Once it was online the post kept the laptop's text, and nothing was pending. A fast clock did the reverse.

**Cause.** The later revision wins, and a revision is a date.

**The first fix was half of one.** It held an edit with an unconfirmed clock's date if that met another device's. But the phone may arrive first. Then it met nothing, its guess was saved as a date, and the laptop's edit was judged against it. Every test had the laptop first. An independent, model-run test on processes found that.

**Fix.** The date is settled before the edit goes out, once the clock is confirmed, whether or not there is a rival.

| Since the edit | What the peer does |
|---|---|
| It has run on, or slept | Takes the time that has passed from the network's. If the date is over a second off, it signs the edit anew with the true one. Nobody is asked. An app's is held. |
| Its wall clock has stepped forward, with no suspend to explain that | Holds the edit. A slow clock that is put right looks like a stopped virtual machine. |
| It has restarted, and its clock is wrong | Holds it. |
| It has restarted, and its clock is right | Lets it go, unless it meets another device's edit. |

A confirm signs a held edit anew with the present time. The device's own later edit or delete ends it. Of several edits in a row only the last is dated anew and sent: each would read the network's time at another moment, and they could change places.

**What is left.** The last row, if the clock was wrong at the edit and the edit arrives first. [Nothing on the device tells](clock-behind-redates-offline-writes.md) that clock from a right one, so [the other device asks](restart-hides-a-wrong-date.md).

**Rejected,** by reasoning.

| Option | Why not |
|---|---|
| Hold every edit that has met a restart | It closes what is left. But a phone's app is often stopped before it is online again, and each such edit would wait for a question, with every clock right and no second device. |
| Sign it anew with the present time | An edit of last week would undo yesterday's, with every clock right. |
| Correct it by the clock's present error, after a restart | The clock may have been right at the edit. |

**What went wrong.** At first only a later edit ended a held one. With two held, a delete took the place of one, and the other looked for the tombstone just before it came, and stayed held.
An edit that was confirmed offline was held again: its new job looked like one from before a restart, and had forgotten its rival. It now keeps both the moment and the rival.

**Cost.** In the second and third rows a member is asked though nobody else has edited. The last row takes one more read.

**Test.** `TestTheLaterEditOfAPostWinsWhateverTheClockAndOrder`, `TestAnEditOfAPostThatCannotBeDatedIsHeld`, `TestAnEditOfAPostLosesNothingByAClockThatIsPutRight` and those in `slowclockedits_test.go`.

## An edit on top of a guess

An edit is dated after its base. One that was made online, on top of a pending edit with a fast clock's date, took that date over and was never checked. When the date came, it undid another device's later edit.
Now an edit whose base lies ahead is a guess too, and so gets its true date. `TestAnEditOnTopOfAFastClocksUndoesNoLaterOne` fails without that.

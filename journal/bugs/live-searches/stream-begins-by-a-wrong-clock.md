# A stream began by a clock that had yet to be corrected

**Found by** a tester, on processes, and its second half by that tester's reading.

**How it showed.** A device started offline with a clock that was a minute fast, and opened a stream. Of 40 posts that were saved before its link came, it gave 20, with no `skipped`. With a clock an hour slow it gave that hour's old posts too.
On a stage, a crowd's stream whose clock had been an hour fast gave 20 of a burst of 60, and said nothing.

**Cause.** The stream took the network's time as it was made, when that was still the device's own. And what it had settled or put off by a fast clock stayed ahead of the present, which turned its catch-ups off.

**Fix.** It dates its beginning when it opens, by the time that has passed since. If the time steps back, it takes nothing above its horizon for settled, forgets its appointments, and makes two passes.

**Cost.** Such a step can make a stream with over 500 posts say `skipped`. A stream that is resumed by a slow clock still gives older posts again.

**Tests.** `TestAStreamThatBeginsOfflineWithAWrongClockGivesJustWhatWasPostedSince` and `TestACrowdsStreamCatchesUpOnceItsFastClockIsCorrected`. The tester's run then gave just the 40 on both devices.

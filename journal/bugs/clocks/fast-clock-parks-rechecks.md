# Seconds offline with a fast clock put rechecks off by the clock's error

**Found by** an independent, model-run test of the core.

**How it showed.** A phone started offline with its clock a month fast, and was online with the right time 20 s later. A post that snapshots had lost was not put back.

**Cause.** Every check seemed due, went unanswered, and planned its next look from the false age. Two days offline also used up all of a check's looks.

**Fix.** A look that nobody answers is repeated until one is answered or the clock is confirmed, and never ends a check. An appointment that is over two days off counts as due, which frees the checks that were put off before.

**Not chosen.** Making no look until the clock is confirmed. A client that has heard few peers would then make none.

**Cost.** A device that starts offline tries up to eight looks every few seconds.

**Tests.** `TestAFastClockWhileOfflinePutsNoRecheckOff` fails without the fix. `TestADeviceThatWasAwayForDaysLooksAtEverySite` has the plan's part.

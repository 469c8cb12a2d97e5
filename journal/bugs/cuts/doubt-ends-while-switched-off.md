# The day of a doubt ran out while every peer was switched off

**Found by** an independent, model-run test of faults that last days, in virtual time.

**How it showed.** Three replicas stopped, and three minutes later all other peers did. After 60 hours the others started first. Their answers had no flag,
lacked a saved post and showed a deleted one, though the network had waited for three minutes.

**Cause.** A doubt and a break each ended at a date.

**Fix.** Each also counts the time for which replicas have run under it with a standing, and ends only when that is a day too. The count is on disk and in reports, in steps of ten minutes.
A peer takes the longest count among its fellows whose mark is as late as its own.

A split of just under a day had a like fault: its mark could run out in the first seconds after the heal, before the roll was called. A heal now begins that day anew.

**Rejected.** Moving the date on by the time missed: fellows take the latest date, so every sleeper would lengthen the doubt for all, and with 15% asleep it would never end.
A count that each peer keeps to itself: replicas change every few minutes, so nobody would reach a day. Reporting the time *missed*: a stale report then errs on the unsafe side.

**Cost.** Two optional fields in a report, and one key in the store. Earlier versions ignore both, and go by the date until they are upgraded. A mark that is open at the upgrade lasts a day from then.
A liar can shorten the count, but not to before the date.

**Tests.** `TestADoubtOutlastsTheTimeThatEveryPeerIsAway`, `TestRestartsAndSleepersDoNotLengthenADoubt`, and those in `internal/lease/day_test.go`.

# A recorded request ran again after a quick restart

From the list of known issues.

**How it showed.** A request from a clock that was 2 s ahead ran, its server restarted at once, and a recording of it ran again.

**Cause.** A server took any date since its start, though its last run had taken dates up to 3 s ahead.

**Fix.** After a restart it takes only dates from 3 s after its start. It gives callers such a date in the usual "stale" answer, which earlier releases follow too.

**Cost.** One round trip for each caller in those 3 s. Tickets are not resent, so their readers ask directly.

**Left.** A request that was refused for being over 3 s ahead runs when its date comes, and so can any if the server's clock is set back. A clock that never goes back was rejected: after one correction, every first contact would cost a round trip.

A key for each run would cure those, and what a stolen key can do. That was not built. Unless routes, contacts and tickets carry such keys, a first lookup and a first read each take two round trips. Either way it needs a new wire version.

**Test.** `TestARequestFromAFastClockDoesNotRunAgainAfterAQuickRestart`.

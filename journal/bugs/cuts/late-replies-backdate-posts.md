# Late replies set a right clock back

**Found by** an independent, model-run record of requests on a starved machine, and again by a later one.

**How it showed.** With every clock right, running peers dated posts 2.0, 2.1 and 2.6 s before they were sent, and later signed them anew under other ids.

**Cause.** A peer's time was taken to be its reply's, plus half of the usual round trip. But a reply counts if it comes within up to 3 s, and an overloaded peer is late in reading them all.
The median was then up to 2.7 s behind. That was traced by reading. It fits all three figures, but the starved run was not repeated.

**Fix.** A reply shows only that its sender's clock is between the time that it names and that time plus the whole call. If the own clock is in that span, the reply is no word against it.

**Rejected.** Dropping more replies would leave a peer on a slow link with no time at all.

**Cost.** While its calls take seconds, a peer does not notice that its clock is wrong by less than their delay.

**Test.** `TestDelaysMoveNoRightClock`.

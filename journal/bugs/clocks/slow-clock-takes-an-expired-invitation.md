# One slow clock let an expired invitation in

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After a power cut, one of five members started first with a slow clock, and gave the secret for a ticket that had expired ten days before. The invitations that it made had expired already.

**Cause.** Tickets were dated and judged by the network's time, which is the machine's own until others have confirmed it.

**Fix.** A peer neither makes nor takes one until then. A network of one or two is exempt: it may have no two clocks that agree, and could never grow.
Going by the last confirmed time on disk was rejected, since a ticket that expires during the outage would pass.

**Cost.** A member that reaches nobody lets nobody in until the others return or are retired.

**What is left.** Among one or two members, a ticket goes by one clock.

**Tests.** `TestASlowClockThatStartsFirstNeitherTakesNorMakesInvitations`, `TestALoneSurvivorInvitesOnceTheRestAreRetired`.

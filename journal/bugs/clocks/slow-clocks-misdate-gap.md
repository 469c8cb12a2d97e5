# Slow clocks dated a gap before the posts that it had lost

**Found by** a tester, by reading how a gap is dated.

**How it showed.** Ten members lost power. Three never returned, and had the only copies of the last post. The other seven booted 20 minutes slow, and were set right 75 s later.
`gap_until` stayed 17 minutes before the post, so a search with a later `since:` was whole and empty.

**Cause.** A gap's date is the network's time at the renewal that closes the lost set. After a restart nothing ties that time to the one at which the posts were saved.

**Fix.** A peer that has dated a gap without having caught up since its start watches the network's time. A step forward that neither running nor a suspend explains moves the dates of its gaps and losses on by as much.

**Rejected.** A floor from the time that the disk last noted, which can be an hour stale. It would date every gap after a restart up to an hour late, with right clocks too.
Moving the dates at every peer: where suspends are not reported, each nap looks like such a step, and gaps would grow for good.

**Cost.** Such a peer's gaps also grow by a pause of its virtual machine.

**Still open.** The date is wrong while the clocks are, and stays so if every holder restarts again before they are set. A clock that is set while its machine is off cannot be told from a longer outage.

**Tests.** `TestAGapThatSlowClocksHaveDatedMovesOnWithThem` and `TestDatesMoveOnWithAClockThatWasSlow`.

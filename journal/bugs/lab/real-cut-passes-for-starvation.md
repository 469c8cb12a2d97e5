# The lab took a real cut for a starved machine

**Fixed. Found by** both runs [with real machines' faults](../../measurements/climbing-to-full-size.md#real-faults-with-fences-that-last).

**How it showed.** Each was `INVALID (starved in the traffic)`, with 16% of datagrams lost, on machines that were 22% busy. So no such run could pass, and none could fail for a late answer or an unsaved write: those were only *unproven*.

**Cause.** A machine counts the gaps in each other machine's numbered datagrams. A cut from outside makes a gap too.

**Fix.** Each datagram already has its sender's time. If all are missing for 5 s of that, the gap is an outage. The report names it, and the share of losses leaves it out. The limits on scattered losses and on lateness stay.
A machine that freezes for that long is still starved, by the packets that waited for it.

**Tests.** `TestAMachineTellsACutFromLosses`, `TestARunNamesItsRealCutsAndStaysValid`.

Partly replaced by [the rule that only a majority goes on](../../decisions/majorities.md): two sides can no longer both start over.

# Laptops that woke after a weekend started a network of their own

**Found by** an independent, model-run test of faults that last days, in virtual time.

**How it showed.** Twelve peers were suspended for 40 hours, and three woke first. Within seconds they gave up on the other nine, and called posts and deletes saved.
The nine were whole too when they woke. Their answers lacked up to 40 of 40 posts and showed deleted ones, with no flag.

**Cause.** A peer starts over after a day without being whole. That day had to pass on the lease clock and on the network's, and a suspend moves both.
The lease clock is built never to run slow, since a lease must end on time. A wait whose end makes a peer surer of itself needs the opposite.

**Fix.** `clock.Running` never runs fast. It leaves out jumps of the wall clock, and counts at most a minute between two readings, because the monotonic clock
also runs while a process is stopped. These waits now go by it:

- the day before starting over, and who was heard within that day;
- the day before a small network strikes its silent members;
- the day for which a dropped member is still named in roll calls;
- a voter's promise not to oust, and the time for which a new member cannot ([its own entry](../clocks/clock-jump-ends-promise.md)).

The lease's day had [the same fault](doubt-ends-while-switched-off.md).

Three that *run* for a day while the nine sleep still start over, and the nine would wake whole. So a peer that has been away for a day takes that for a break, whether or not it was evicted.
It calls the roll unless a fellow was there throughout. The date at which it was last whole is now saved hourly, so that a plain restart does not look like that.

**Cost.** When a whole network has been away for a day, its answers are flagged until fewer than three members near each range are missing. After a true loss, survivors that run for eight hours a day wait three days. A store of an earlier version has no running time for departed members, so their day begins again.

**Tests.** `TestThreeLaptopsWakeBeforeTheRest`, `TestSleepersAllowForThoseWhoRanOnForADay`, `TestADayAsleepIsNoDay`, `TestRunningLeavesOutSuspendsAndStops`.
The lab and four tests of the overlay passed their day by just such a suspend. They now move the running time on as well, and assert what they did before.

**Left.** If both sides of a cut run for a day, both are whole. To each, a cut is the same as a loss, bit for bit.
Waiting for ever would end that, but then no network could recover from a loss. What they save [is brought to the others](long-cut-loses-writes.md) when they meet.

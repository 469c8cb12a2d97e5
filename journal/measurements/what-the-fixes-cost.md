# What the fixes since 4fead28f cost

[Performance](../../docs/verify/performance.md#against-the-fourth-release) has the storms, run in turn. We did not measure each fix by itself.

- **Flags** rose from under 0.2% to 0.3 to 0.75%, and the p99 by 10 to 100 ms. [Waiting for a fourth page](../bugs/hostile-peers/three-liars-give-a-whole-answer.md) is the likeliest cause.
- **Processor time** rose by a third with 5% hostile peers, and by three quarters with 20%. Since it grows with their share, much of it is probably their new tricks.
- **No storm shows fewer silent gaps.** With 20%, two series of 4fead28f had 3 and 1 among the timed searches of three seeds, and two of the newer peer had 2 and 2. The newer gaps whose causes we printed had four or five hostile responders.
- The first series with 20% (27f4fb82) also left 23 and 7 writes pending. That [was a bug](../bugs/hostile-peers/three-liars-empty-a-neighbourhood.md), and the second left none.

A phone at 64 kbit/s had 1 of 20 searches flagged in two runs of 4fead28f, and 2 of 20 in four of later commits. A fifth, on a busier machine, had 4. We did not trace that.

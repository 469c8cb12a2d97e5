# Writers counted one queue twice, and their pace swung

**Found by** CI. Short of processor time, the twelve peers of `TestANetworkKeepsItsPaceAtThreeTimesItsPostsAndRecovers` saved 5.1 posts a second, where 5.6 are demanded.
Any change that moved the schedule could do that: over ten other seeds the figure ran from 5.1 to 7.5.

**Cause.** A member whose round trips show a long queue marks its answers, for the sake of clients, who measure no delay. But members count those marks too, on top of their own measure.
The share of marks falls only with later answers, and a writer at its least pace gets few. So each queue was followed by 2 to 4 s in which no packet waited and writers still began under one round a second.
A trace of each second's level, pace and packets showed that.

**Fix.** The pace leaves out the answers that come while the writer's own round trips show a queue. Readers count all marks, as before.

| Posts saved a second, seeds 11 to 20 | Mean | Least |
|---|--:|--:|
| Before | 6.6 | 5.1 |
| Half as much of a rise in delay counts at once | 6.7 | 5.7, and one post outlasted its burst |
| A quarter as much | 6.4 | 4.6 |
| **Marks are left out during a queue** | **7.3** | **6.5** |
| Nobody marks for a queue | 8.5 | 8.0 |

CI's seed went from 5.4 to 6.1. Short of disk the peers save 6.7 to 7.1, and short of upload 9.8 to 10.4, on four seeds.

**What is left.** The last row takes the clients' brake away, so it will not do. The rest of its gain is probably that the slowest peer marks for its own queue, which no other peer's median shows, and in a network of twelve that is enough to slow everybody.
A mark that said its reason would get that gain, but a reply's header has no bit to spare.

**Wrong guesses.**

- That [a bound on a read's alarms](../searches/alarms-multiply-while-a-queue-drains.md) had caused it.
- That posts had become dearer. A post takes about 190 packets, both here and at 90233631.
- That the controller's gain was too high. Those are the second and third rows.

**Tests.** That one, unchanged, and `TestMarksForAQueueThatTheWriterSeesEndWithIt`.

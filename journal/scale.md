# What broke at each size

**Problem.** The design is for 400,000 peers, and small networks hide its failures. Every run here is cold and in real time, on 8-core virtual machines.
[Performance](../docs/performance.md#from-2000-to-20000-peers) has the current figures.

## 2,000 peers

| Storm at the true rates | Search p99, ms | Partial | Saved p50 / p95, s | What had broken, and the fix |
|---|--:|--:|--:|---|
| 646e281, three seeds | words 465 to 522, people up to 1,755 | 0.8 to 17% | 0.8 / 9 to 91 | [The tail](tail.md), [the hot tag's home](hot-terms.md), [five round trips to publish](publishing.md) |
| ee5700b, seeds 101 and 102 | 416, 433 | 0.9, 1.4% | 0.46 / 3.5 and 8.9 | Liars that had been caught still left their ranges in doubt (fcf978b). |
| dd7aca9, seeds 201 to 203 | 466, 475, 393 | 0.4 to 0.5% | 0.46 / 3.1 to 4.0 | The busiest upload rose to 1,137 kbit/s. |

The last was a side effect. A relay's new topic had been given one free refresh, so that a hot tree stays warm. That refresh counted as demand, and so a flooder's
one-off query could start 63 reads at once: 6.5 Mbit in a second. The bytes by second showed it, and e48a26f rations those reads again. That
brought three of four runs under 900 kbit/s. The fourth has 1,067, from a cause that we did not trace.

The two slower seeds of that row ran on machines whose timers were up to 0.7 s late, and the quick one on machines within 31 ms. Machines of one kind differed by up to 1.9 times in speed.

## 20,000 peers

**Three hostile replicas stop being rare.** A set has three of five 0.12% of the time, so there are a dozen such sets, and a post needs 15 or so. In the first run (ee5700b, seed 101) one held
the word "me", and 1,155 writes were never saved. Its three were of kinds that do acknowledge. But none could witness a lease, so the two honest replicas had none either. With fcf978b, 50 of the 56
triples of behaviours still save, and the second run (8d4a800, seed 201) left 9 writes pending. In that run the hot tag's answers named three hostile replicas, and 9% of its searches lacked a post under a flag.
We did not reproduce that one, so its cause is likely and not shown. Replicas that only keep silent are now [summoned, or banned](serving.md).

**The event's first seconds are slower.** The hot tag's p99 in them was 1.0 and 1.3 s, against about 0.4 on 2,000 peers. The tree has ten times as many relays to fill.

**A search ended 0.27 s after its deadline,** still merging the pages of dozens of lanes. A round now does no work once its time is up (dd7aca9).

**Bytes a search grew by a third,** and the lists were no longer. Those bytes include the flooders' and the relays' refreshes. We expect the cause to be common words, which get lanes and relays
at this size and not at the smaller, but have not divided them up.

**Joining needed no fix in the peer.** The lab had started every peer of every machine at once, through the founder, whose upload greets 50 a second. Machines now start their peers in waves that double.

## The hot tag at its absolute rate

12,000 searches and 1,500 posts a second are eight and six times the usual load of 20,000 peers. So this is not only a hot term, but nearly the tenfold storm, in which the mean storing peer is at its
[budget](overload.md). It also makes every common word a hot term, since the tag's posts have other words. At 400,000 peers the same event is under half of the usual load, so this rung is harsher than full size in everything but the tag.

It collapsed: 66% of answers were partial, and the tag's newest result stayed as old as the event. Machines reached 99% of their CPU, with timers up to 0.85 s late, so the run
cannot tell a fault of the design from a lack of machines. The same rate without stalls, naps and hostile peers, in virtual time, flagged 1.1% in its first 9 s.

A second run (005b772, seed 304) had 80 machines, and replicas that [ignore excess writers](overload.md). Writes pending fell from 7,705 to 7, and four of the five that the report
prints wait for one set with three hostile replicas. Searches did no better: 68% were partial, and machines again reached 100% with timers 0.77 s late. The calm run in virtual
time now finishes, with 13% flagged, and so the design is short of upload at this rate even with no stall or liar.

## Why we stopped there

A rung is climbed only when the one below passes, and this one does not. 100,000 peers would take about 750 cores, by the 0.007 a peer of these runs, and its history more memory to check than one of these machines has.

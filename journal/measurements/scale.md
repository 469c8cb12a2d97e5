# What broke at each size

**Problem.** The design is for 400,000 peers, and small networks hide its failures. Every run here is cold, on 8-core virtual machines.
[Performance](../../docs/verify/performance.md#the-storm) has the commands and figures of the latest, and [another page](../decisions/lab-scale.md) tells how the lab came to hold them.

## 400,000 and 100,000 peers, worst first

One run each: the storm on 400,000 peers (6d94f9a), and on 100,000 with the hot tag at the same absolute rate (2e16b8f). **Both starved their machines in bursts, so their waits measure nothing.**
What follows stands out from that noise, by comparing terms within one run. Counts by term come from a sample of a quarter to a half of the requests.

1. **The hot tag's home goes down at once, and stays down.** At 400,000 peers 93% of the tag's searches were `partial` in the event's first second, and from 20 s on every one lacked a due post.
   About 95% of the posts of its first 30 s were never saved. At 100,000 nearly 90% of its searches failed, and 94% of its posts were still pending 78 s after the event had ended.
   - No replica of either home was hostile. Nine of the ten reached their upload ceiling, of about 900 kbit/s, and the tenth 828.
   - At 400,000, three of the five spent more on membership than on searches or on writes. We do not know why.
   - Most pending receipts name no replica at all for the tag, and nearly all failed searches no responder. So writers and readers did not get as far as lanes or relays.
   - The same word without its `#` took the same 1,500 posts a second and few searches, and was short of a quorum in only 6 to 7% as many of the slow posts. So it seems to take both loads, or a bad start.
2. **The word "the" does the same, with no event.** It has about 900 posts a second at full size. From the lead-in on, 11 to 16% of all ordinary posts were never saved, nearly all for want of that
   shard, and from 10 s on 59% of the searches for it lacked a post. Its home too was at its ceiling, mostly with writes. "my" failed part of the time. At 100,000 "the" began to fail during the event.
   With the first fault this left 85,515 of 377,080 posts pending. The run began with no lanes, so this may be a failure to start and not one of the steady state. A restart or a new word would meet it too.
3. **The backlog keeps common words unreadable.** Nearly a minute after the traffic, 184 of the audit's searches lacked a saved post, all flagged: "the", "a", "to", "i", "and", "my" and "in".
   Their shards were missing or ran out of time. Nothing shows that a post was lost.
4. **Prefixes of one letter have no relief.** 37% of the searches for people by one letter were `partial` at 400,000 peers, against 2.5% of the others, and 4% at 100,000.
   They mostly had one to three responders, and the rate was steady through the run.
5. **A false set of five hostile peers can be believed.** All five silent gaps of the two runs name five hostile responders, with a liar about routes among them. By chance one set in three million is wholly hostile, so these are
   lies and not the true sets. That is 4 in 2.5 million answers, within the allowance. But the lab's hostile peers conspire only on their own machine, with a 116th of their number.
6. **Upkeep more than doubles with the tables,** from 20 kbit/s a peer at 20,000 to 47 at 400,000. Table exchanges and digests are 65% of it. When all sleepers woke at the end it reached 195. Starvation adds to this, by how much we do not know.
7. **Storing peers run at their ceiling.** At least 12,338 of 190,000 honest ones reached 800 kbit/s at the true rates, against 135 of 9,500 at 20,000 peers. None passed 1,000.
8. **Everything costs more.** A search took 66 kB against 31 at 20,000, and a post 322 kB against 266, retries of the above included. Words of middle rank are the slowest: those ranked 30 to 1,000 by searches had
   a median of about 230 ms, against 165 for ranks 10 to 30 and 190 for the rare. We expect that they have lanes and no relays.

Sets with three hostile replicas, which we had expected to lead this list, hardly show: one among the pending receipts sampled in each run. The first two faults may hide more.

A small network does not reproduce the first fault cleanly. The same posts and a quarter of the searches on 3,000 peers overload every term.

At 20,000 peers the same commit as the 400,000 kept every promise, on machines that kept up. Its classes of search missed the p99 by 1 to 38%, and a twentieth of its posts took over 5 s to save.

The rest of this page is about earlier commits, in real time.

## 2,000 peers

| Storm at the true rates | Search p99, ms | Partial | Saved p50 / p95, s | What had broken, and the fix |
|---|--:|--:|--:|---|
| 646e281, three seeds | words 465 to 522, people up to 1,755 | 0.8 to 17% | 0.8 / 9 to 91 | [The tail](tail.md), [the hot tag's home](../decisions/hot-terms.md), [five round trips to publish](../decisions/publishing.md) |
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
We did not reproduce that one, so its cause is likely and not shown. Replicas that only keep silent are now [summoned, or banned](../decisions/serving.md).

**The event's first seconds are slower.** The hot tag's p99 in them was 1.0 and 1.3 s, against about 0.4 on 2,000 peers. The tree has ten times as many relays to fill.

**A search ended 0.27 s after its deadline,** still merging the pages of dozens of lanes. A round now does no work once its time is up (dd7aca9).

**Bytes a search grew by a third,** and the lists were no longer. Those bytes include the flooders' and the relays' refreshes. We expect the cause to be common words, which get lanes and relays
at this size and not at the smaller, but have not divided them up.

**Joining needed no fix in the peer.** The lab had started every peer of every machine at once, through the founder, whose upload greets 50 a second. Machines now start their peers in waves that double.

## The hot tag at its absolute rate

12,000 searches and 1,500 posts a second are eight and six times the usual load of 20,000 peers. So this is not only a hot term, but nearly the tenfold storm, in which the mean storing peer is at its
[budget](../decisions/overload.md). It also makes every common word a hot term, since the tag's posts have other words. At 400,000 peers the same event is under half of the usual load, so this rung is harsher than full size in everything but the tag.

It collapsed: 66% of answers were partial, and the tag's newest result stayed as old as the event. Machines reached 99% of their CPU, with timers up to 0.85 s late, so the run
cannot tell a fault of the design from a lack of machines. The same rate without stalls, naps and hostile peers, in virtual time, flagged 1.1% in its first 9 s.

A second run (005b772, seed 304) had 80 machines, and replicas that [ignore excess writers](../decisions/overload.md). Writes pending fell from 7,705 to 7, and four of the five that the report
prints wait for one set with three hostile replicas. Searches did no better: 68% were partial, and machines again reached 100% with timers 0.77 s late. The calm run in virtual
time now finishes, with 13% flagged, and so the design is short of upload at this rate even with no stall or liar.

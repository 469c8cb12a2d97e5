# The large storm's peers had no widths

**Found by** reading the lab, while tracing the further rounds of [the run of 400,000](../../measurements/where-the-time-goes.md).

**How it showed.** It did not: no report said what the maps held. Every search of a word with lanes learnt of them from a contact, a round trip late.

**Cause.** A prepared map says that no term has lanes, and lasts five minutes. The lab had peers fetch the widths only in the benchmark's parts, and not in the storm.

**Fix.** It does so in any run whose commonest word calls for lanes in the lead-in. Removing the condition would not have done:

- At full size a survey is 670 calls, four cells at a time, so it would not have ended before the timing began. With 200,000 members that is 134 million calls.
- A member that was asked for its widths began a survey, even if it had just made one for the lab.

So each member surveys one cell, and the lab draws each member's survey from what those on its machine have found. Every peer then asks five members itself, and one that is away does so when it is back.
The report gives the share of peers that have widths, the terms in their maps, and the terms that have lanes as the traffic starts and ends.

**A slip.** The first form still skipped the storm, since a workload's name for no part differs from a scenario's. The run on two machines showed it, by the lack of those lines.

**Checked** on two processes with a slowed clock, 1,000 peers and a corpus with two very common words: 98% of the peers had widths, and 1.7 of the two on average. It has not run on many machines.

**What widths are worth.** This is the lab's gain, and none of the product's. No storm that fits one machine has such words, so these are the small form of `tail-common` at cbfc5c31, with and without them.

| Seed | p90, ms: without, with | p99, ms | Over 400 ms, % | Several words, p50, ms | Flagged, % | kB |
|---|--:|--:|--:|--:|--:|--:|
| 7107 | 302, 248 | 662, 759 | 2.8, 2.7 | 252, 177 | 0.69, 0.42 | 70, 85 |
| 7108 | 275, 238 | 773, 490 | 3.7, 2.6 | 231, 169 | 0.57, 0.31 | 68, 80 |

That part is 17% of all searches. So a run at full size should have a lower p90 than the last for this reason alone, and more bytes.

**Left.** Widths are taken 7 s before the timing, and a home opens lanes after 100 posts beyond 25 a second. So a lead-in of 15 s gives widths to the words with over 37 posts a second, which are 167 of the 247 over 25 in the corpus.
The rest get their lanes later, and take a second round. Timed traffic has none of a running network's surveys and renewals, which are 2.4 kbit/s for a member.

**Tests.** `TestOnlyALargeStormHasWordsThatGetLanesInItsLeadIn` and `TestPeersHaveTheWidthOfACommonWordAsTheTrafficStarts`.

# Climbing to full size

Each run on several machines has its question here, written before it began. A size is tried only once the one below it has passed.

## 20,000 peers on four machines of 8 cores

**Questions.** Does the clock that follows the load stay valid across real machines, in every stage? Do reads that contacts start keep their gain where tables are sparse and words have relays? Which causes make posts slow at this size?

    murmur-lab run storm --peers 20000 --seed 9001 --slow auto --for 45s --posts posts.jsonl.gz --hosts ... \
        --set data=20 --set disks=memory --set warmup=30s --set settle=45s --set audit-posts=100 --set audit-searches=10

**Answers,** at 86c3a8f2. It was valid in every stage, slowed 4.0 times in the traffic, and took 8 minutes and under 5 core-hours. All promises were kept.
Searches took 151 / 368 ms and 42 kB, with 0.11% flagged and no silent gap. Posts took 678 ms at the median and 6.4 s at the p95, and 184 kB.

## 100,000 peers, with the hashtag at its absolute rate

**Questions.** The last such run, at 4aacf34, had a p99 of 1,250 ms and a third of its posts over 2 s, and its audit was starved. Are the promises kept in a valid run?
What fails first at 12,000 searches a second for one tag, which no smaller network can carry? Why did 43% of the late shards name no replica?

**Answers,** at e0355cc2 with seed 9002, on 30 machines of 8 cores. It was valid in every stage, slowed 6.6 times in the traffic, and took 17 minutes and 66 core-hours (78 with the machines' start).

**It failed.** In the audit 57 flagged answers lacked a saved post, and two writes were still pending. One answer of 864,112 had a silent gap, within the allowance for hostile peers.

- The 57 were searches for "the", "a", "i", "this" and "my". Their lanes fell silent when the traffic ended, and a reader ran to its deadline through hundreds of empty ones.
- Searches took 149 / 1,250 ms and 50 kB, with 4.3% flagged. Before the event the p99 was about 500 ms. In the flare's first 3 s, 34 to 47% of all searches were flagged.
- Words in 0.5 to 3% of the posts, and pairs with lanes, had p99s of 868 to 1,450 ms. Later pages were flagged 15% of the time.
- Posts took 1,038 ms at the median and 14.8 s at the p95, with 194 kB and 125 lookups. 17% took over 2 s before the event, and 32% over the run. 69 ranges were stuck for over 10 s.
- A storing peer's upkeep was 60 kbit/s, and members far from the tag's home sent 330 to 500 kbit/s. The tag's absolute rate is four times the share that a peer would have among 400,000.

## 100,000 peers again

Since that run, shards hold 65,536 posts with a quarter as many lanes, holders sign the pages that relays pass on, and gates' lists keep members that nap.

**Questions.** Does the audit pass? Is the flare's onset whole, as it now is on 900 peers? Can a home bear 70 posts a second, and a lane 120, when every writer is a stranger?

**Answers,** at 366f5390 with seed 9003. It was valid in every stage, slowed 7.3 times, and took 15 minutes and 51 core-hours. **It failed again.**

- The onset is whole: 0.6% flagged in its first second. Searches took 134 / 576 ms and 42 kB, with 0.62% flagged. Before the event they took 142 / 400.
- Homes and lanes do not bear those rates. Posts took 971 ms at the median and 27 s at the p95, though they cost 160 kB. The terms that held them up were "a", "the", "to", "my" and "at", several with every replica awake. 28 writes were pending in the audit, 23 of them for "we".
- 20 flagged answers of the audit lacked a post. Those that we read were for the commonest words, in its first 0.1 s.
- One answer of the audit showed four deleted posts. Three of its five responders were hostile.
- 22 answers had a silent gap, within the allowance. Those that we read were all for one prefix, for which only three hostile replicas had answered.

## 100,000 peers with half those rates

**Question.** With a home of 40 posts a second and lanes of 60, are posts saved as soon as in the first run, and do searches keep their gain? No smaller network has so many strangers write to one word. The seed is the same.

**Answers,** at f5461975, which also paces by the link and opens lanes after a surge of 100. It was valid in every stage, slowed 8.8 times, and took 57 core-hours. The halved rates stay. **It still failed.**

| Home; lane | Searches, ms | Flagged | Saved, p50 / p95 | Over 2 s | Pending, lacking, deleted in the audit |
|---|--:|--:|--:|--:|--:|
| 70; 120 | 134 / 576 | 0.62% | 0.97 / 26.8 s | 36% | 28, 20, 4 |
| 40; 60 | 133 / 575 | 0.53% | 0.83 / 10.8 s | 22% | 8, 10, 1 |

The price shows in the scorecard's pairs, whose p99s are near 1,400 ms. With 120 they were 570 to 810 in other runs.

What is left, worst first:

1. "day" again showed a deleted post. Its home has three hostile holders. This run predates [the rule of four pages](../bugs/hostile-peers/three-hostile-replicas.md), which may or may not be the cure.
2. The five pending writes that we read all waited for one set, with two liars and an honest replica that did not acknowledge.
3. The audit's first searches for the commonest words are flagged. Their lanes have fallen silent, so no relayed page proves itself.
4. 2,628 posts were not admitted after 2 s, and 3,092 had a shard with no known replica.
5. The tag with a word has a p99 of 1,450 ms. Before the event all searches take 142 / 430.
6. A post makes some 125 lookups. The fullest store is 13 times the mean, with 20 posts a peer.

## A storm of censuses on 4,200 peers

At 7b560ea4, two of the scorecard's three storms never finished their recovery, and seed 1 did so again. Each had six cores. From about 10 s after the sleepers woke, the clock slowed to a thirtieth and the heap doubled.
A dump of the goroutines had 1,743 members in a census, with 56,310 calls out. Their traffic had kept the promises, at 132 / 284 and 136 / 308 ms. Three runs of seed 5101 on 32 cores finished, and so did those of 100,000 peers. [The cause](../decisions/census-cost.md) was in the peers.

## 100,000 peers with the rule of four pages

**Questions.** With seed 9003 again, "day" has the same three hostile holders: does the rule of four pages keep its deleted posts away? Which sets, gates and lanes hold up the slow posts and searches, peer by peer?
The earlier runs' traces were not kept, and no smaller network has shown either fault.

**Answers,** with the peer of fe2c7ffa and receipts that name their obstacles. It was valid in every stage, slowed 6.4 times, and took 43 core-hours (65 as held). **It failed.**

- No whole answer showed a deleted post. But 18 flagged ones of the audit did, all from later pages of the commonest words, and 37 lacked a saved post. Searches took 134 / 545 ms.
- Five writes stayed pending, four of them at one author's shard. One range of 50,000 was stuck from the start to the end, with one hostile member among ten, and stayed so after its sleepers had woken.
- Posts took 0.87 / 16.8 s. The earlier labels had misled: "no known replica" only meant no acknowledgement. Of the slow posts with one obstacle, 8,200 waited for a lane's or a home's upload, 4,700 for silent replicas and 1,400 for their gates. Contacts held up about 200.
- During the event, 6,500 members within 10,000 places of the tag's home sent 400 to 550 kbit/s on average, much of it as relays.

## 100,000 peers with folded lanes

Since the last run, lanes fold back into a cool home, copies have an upload share of their own, fellows deliver late writes, false votes evict nobody unasked, and a page speaks for a post only by listing it.

**Questions.** On a new seed, does the audit pass? Do the commonest words fold within the 45 s before it? Is any range still stuck, and what holds posts up now?

**Answers,** at 979b6906 with seed 9004. It was valid in every stage, slowed 7.5 times, and took 54 core-hours (66 as held). **All promises were kept.** One answer of 859,879 had a silent gap, within the allowance for hostile peers.

- Posts took 0.79 / 4.7 s, from 0.87 / 16.8. Upkeep fell from 52 to 42 kbit/s.
- Searches took 134 / 575 ms, and 0.56% were flagged. The tag with a word fell from a p99 of 1,250 ms to 624.
- 2,420 flagged answers lacked a post, three times as many as before. Most were for "the" and the tag, in spells of a second or so in which their relays had no page that proved itself.

## 400,000 peers

**Questions.** Does the full size keep the promises, with 5,000 posts and 30,000 searches a second? The common words get four times the posts of any run so far, and four times as many sets have three hostile holders.
Does the lab stay valid on 128 machines, and what does a run cost?

**No answer.** The run, at f282243d with seed 9005, went through its traffic, recovery and audit. The machines' time ran out while machine 0 was fetching the others' summaries, and the records went with them.
It took 49 minutes of 128 machines, or 868 core-hours, against an estimate of 350. All that is left is machine 0's progress lines, which no checker has judged:

| Stage | Took, min | Slowed | Machine 0's answers that were flagged |
|---|--:|--:|--:|
| Preparing; the slowest two machines took three times as long as machine 0 | 5 | | |
| Start and warm-up | 8 | 4 to 80 | 28 of 3,464 |
| Traffic before the event | 5 | 17 to 25 | 19 of 3,973 |
| The event | 12 | 19 to 31 | 222 of 10,724 |
| Recovery | 12 | 6 to 37 | |
| Audit | 4 | 6 to 12 | none of 129 |
| Checking, unfinished | 3 | | |

Machine 0 never starved, and held 13.7 GB at most. The event's 2% of flags are four times the target.

**Why it cost so much.** A third of the machines lost 25 to 60% of their processor time to their hosts, and the common clock follows the worst. Machine 0 was about a quarter busy. On 30 machines the same peers a machine were slowed 7.5 times.

**What we did wrong.** The factor was plain six minutes into the warm-up, and the sum then left no margin. We went on for the audit's sake. An interrupt at the end of the traffic would have given the waits, and any summary could have been copied as soon as it was written.

**Next time.** Time the machines together under load, and replace or leave out the slow ones before preparing. Keep each machine's summary as it is written, since `murmur-lab merge` needs nothing else. Stop at once if the first ten seconds of traffic put the end beyond two thirds of the time.

## The price of listing

At 4fadd76b the scorecard's pair with the 100th word had 15.9% of its 150 or so answers flagged, against 3.3% at 7b560ea4. With `leastSupport` taken out it was 3.3% again, in one run of the same seed.
The rule stays, since without it liars show deleted posts. A guess, not checked: while a home drains into its lanes, honest pages differ on what they still list, and a hand-over no longer excuses that.

## 400,000 peers on chosen machines

**Questions.** The same as before, which got no answer. Two things change. Machines that lose much of their processor time under load are left out before the run.
And the clock aims at a wait of 1.5 ms on the slowest machine, not 0.5: on 30 machines that gave a mean of 0.12 ms over all of them, a quarter of an idle machine's. The limits for a valid run stay.

**Answers,** at 51235a6d with seed 9006. Of 128 machines, 20 lost 2 to 15% of their processor time in ten busy seconds, and were given back. On the other 108 the run was valid in every stage, slowed 8.1 times.
It took 20 minutes and 237 core-hours in its stages, or 333 as held. This day's machines were better than the last, so the two changes' gains are not known apart. **It failed.**

- In the audit, 59 flagged answers of 13,980 lacked a saved post. The five that the report kept were all for "the", which had fallen silent 56 s before. Its home was busy, and readers then ran out of time among its lanes.
- No write was pending, no deleted post was shown, and 8 answers of 2,336,466 had a silent gap. The five that the report kept each had three hostile replicas.
- Searches took 147 / 813 ms and 68 kB. 0.92% were flagged, and 0.50% lacked a post.
- Rare words, in under 0.01% of posts, had p99s of 341 to 356 ms. First pages of words in over 10% made up 3,854 of the 8,884 flagged answers that lacked a post, in two spells.
  On machine 0 those were all for "the", whose relays stood still together on one page, while those of "to" and "a" stayed fresh.
- Posts took 0.78 / 4.2 s and 161 kB. 79 of 200,000 ranges saved nothing for over 10 s.

## Real faults on 20 machines

**Questions.** On one machine the lab only imitates cuts and losses of power. With real files, do the promises hold if machines are cut off, lose their unsynced writes and are destroyed during the event? How long do searches and posts then wait?

**Answers,** at 7fcb1182, with the storm on 2,000 peers in real time. Three machines were cut off for 25 s, two lost power for 8 s, and two were destroyed.
No saved post was lost, and the slowest answer took 1.5 s. But **one range never saved again,** so nine writes were pending in the audit. Two of its replicas had re-formed the set, while the others went on with the voters' leave.
With four cores each, the machines were also late during the faults. The lab counts a real cut's datagrams as lost, so it calls any such run starved.

**Again,** at f43f7a9a with the same seed, on machines of 8 cores. We had not timed them first, and two lost half of their processor time to their hosts, which was in effect a fourth fault.
It was much worse: 252 answers took over 2 s, and 417 writes stayed pending. At least 59 ranges saved nothing until the end. One had all five replicas up and re-formed for three minutes.
So the mended rule does not cover every case, and this run cannot say whether it is better or worse than the old one.

The runs showed one and two silent gaps, all in searches for people with honest responders. The seed's traffic has both people renamed earlier by a machine that was destroyed with its record, so the answers were probably right.

## Every size with one commit

Since the last run of 400,000, lanes [fold without the few that do not answer](../replaced/folding-lanes.md), a term's plain page [has its own ration of reads](../decisions/side-queries-starve-the-tree.md), and ranges with hostile voters [save on the votes that they have](../decisions/voters.md).

**Questions.** With seed 9006 again, does the audit pass, and are the spells gone? No smaller network showed the audit's failure until a dead lane was planted in it, so only this run can tell whether that was the cause.
How much do waits and bytes grow from 2,000 peers to 20,000, 100,000 and 400,000 with the same code? Does the range that the real faults stopped now save again?

**Answers,** at f43f7a9a. [The manual](../../docs/verify/performance.md#the-storm) has the figures. 2,000, 20,000 and 100,000 peers kept the promises. **400,000 failed, by four writes.** It took 239 core-hours in its stages.

| Seed 9006 | Searches, ms | Flagged | Lacking a post | Saved, p50 / p95 / p99, s | In the audit: lacking, pending |
|---|--:|--:|--:|--:|--:|
| 51235a6d | 147 / 813 | 0.92% | 0.50% | 0.78 / 4.2 / 13 | 59, 0 |
| f43f7a9a | 145 / 578 | 0.40% | 0.09% | 0.79 / 4.8 / 17 | 0, 4 |

- The audit's searches were all complete, and the spells are gone: first pages of the commonest words lacked a post 7 times, from 3,854.
- Their price shows where several words are all in over 10% of posts: 8.5% of those were flagged, from 3.9%, and their median rose from 344 to 501 ms. Posts were a little slower too, and we did not trace why.
- All four pending posts waited for "the", three of them at one set that is not its home, and so a lane. Two of its replicas were replaced at 39 and 45 s, and the newcomers took until 67 and 73 s to write.
  The slowest saved posts, up to 89 s, also waited for that word. Our reading is that the lane's backlog drained slowly, since writers pause for up to 20 s at swamped replicas. The first run's last posts were saved seconds before its audit, so it had no margin either.
- Nine answers had a silent gap. The five that the report kept each had three hostile replicas.

**Why the p99 stays far from 300 ms.** Of the searches over 400 ms:

| Searches | Count | Why |
|---|--:|---|
| Several words, or the tag and one, all in over 0.5% of posts | 22,000 | They read lanes, which takes a second round of lookups. Their medians are about 300 ms. |
| People | 7,000 | Common names' lists have split, and their holders are busy. Reading the last word's list on a tie gained little: the p99 went from 1,156 to 1,091 ms. |
| The hot tag | 4,500 | Relays near its home are short of upload. |

The first row alone is over 1% of all searches, so no hedge can meet the target. Words need fewer lanes, or a way to reach them in one round trip.

## 100,000 peers with lanes that last

Since the last run, searches hear all holders that are in time, lanes last, every peer carries a map of heavy terms, and suggestions are a request of their own.

**Questions.** Are the promises kept with the new layout, where every writer is a stranger and the tag has its absolute rate? Which searches and posts are slowest now?
Does [the benchmark on one machine](../../docs/verify/tail.md) put the classes in the same order, and within a quarter? It has no part in which one peer is a lane, a relay and a holder at once.

**Answers,** at d9ae4380 with seed 9101, on 28 machines. It was valid in every stage, slowed 10.6 times, and took 80 core-hours in its stages. One machine lost half of its processor time to its host after it had been timed.
**It failed, and is worse than the last run of this size.**

| 100,000 peers | Searches, ms | Flagged | Silent gaps | Saved, p50 / p95, s | In the audit: lacking, pending |
|---|--:|--:|--:|--:|--:|
| f43f7a9a, seed 9007 | 134 / 563 | 0.30% | 0.0005% | 0.77 / 5.5 | 0, 0 |
| d9ae4380, seed 9101 | 152 / 1,010 | 1.23% | none of 721,971 | 0.76 / 7.5 | 71, 2,218 |

- No answer had a silent gap, for the first time at this size.
- The five lacking answers that the report kept were flagged. Four were for the tag within a millisecond of dates, and made hundreds of lookups among its lanes.
- Four ranges of 50,000 saved nothing from some moment to the end. Posts for "from" and "with" waited a minute for their lanes' upload.
- Before the event the p99 was 440 ms. In its first 3 s a quarter of all searches took over 400 ms, and 4 to 8% were flagged. Then the p99 crept from 570 to 800 ms, for rare words too, while members near the tag's home were short of upload.

| p99, ms | The benchmark, one seed | 100,000 peers |
|---|--:|--:|
| All searches | 598 | 1,010 |
| One word | 421 | 573 |
| Several words | 601 | 730 |
| The hot tag | 572 | 1,150 |
| The hot tag and a word | 1,111 | 1,150 |
| People | 502 | 693 |

So the benchmark did not predict it. The two are not quite alike, since the tag's absolute rate on 100,000 peers is four times the share that a peer has among 400,000, which the benchmark gives.

## Real faults with fences

Since the two runs above, a range that loses most of its voters fences them and saves again, and peers shed work when they are short of processor time.

**Questions.** With the same faults on 20 machines that were timed first, is any write left pending? Do real disks and links recover as the simulated ones of `run machines` do? That scenario kept the promises on 400 peers just before.

**Answers,** at 418d8c5d with seed 9201. The cut began 12 s before the event and lasted 25 s. The two machines that died had their power cut for good. **It failed,** and the lab again calls it starved, since it counts the cut's datagrams as lost.
The machines themselves were in time: packets waited 1 ms.

- No answer of 36,758 had a silent gap or a wrong result. 13% of the timed ones were flagged, and 2.7% lacked a post. Five flagged answers of the audit lacked one.
- Ranges that had lost their majority saved again, the slowest about 40 s after the deaths, except for three of the 1,000. Those are neighbours, and 59 writes still waited for them three minutes later.
- Posts took 0.94 s at the median and 39 s at the p95. The simulated faults on 400 peers gave 0.58 and 25 s, with 6% flagged, and no stuck range. One run of each cannot say whether size, luck or the real disks made the difference.

## 400,000 peers with lanes that last

The run of 100,000 failed, so by the rule at the top this size should wait. We run it all the same, since the tag has its true share only here, and the manual's figures are of an older peer.
Since that run, a search's lookups go on past silent contacts, a hot page keeps moving on four votes, contacts name a flare's holders for its first seconds, and deletes weigh less on a swamped lane.

**Questions.** On a new seed, with the tag at its true rate, is any write left pending, and does any answer have a silent gap? Did those fixes bring the p99 back under the 578 ms of f43f7a9a? If it misses 380 ms, which searches make up the gap?

**Answers,** at b266165d with seed 9401, on 102 machines. **We stopped it 31 s into its 45 s of traffic, 16 s into the event, so it has no recovery and no audit.** It was valid that far, and took 280 core-hours in its stages, of about 550 as held.

- **No silent gap** among 1,183,244 timed searches. The last run of this size had nine in twice as many.
- **Searches are slower at the tail: 154 / 1,137 ms, with 1.39% flagged,** against 145 / 578 and 0.40%. The event's first seconds weigh more in so short a run, but every later second was flagged twice as often as that run's mean.
- Whether writes stay pending is unanswered. Posts that were not saved within 2 s were mostly never asked about again, so the report's p95 of 1.5 s means nothing, and its median of 651 ms is too low.

| Seconds | p99 in each, ms | Over 400 ms | Flagged |
|---|--:|--:|--:|
| 0 to 14, before the event | 450 to 498 | 1.5 to 2.1% | 0.45 to 0.64% |
| 15, the flare's first | 1,251 | 23% | 18% |
| 16 and 17 | 1,205 and 1,250 | 18 and 5% | 1.5 and 2.0% |
| 18 to 29 | 529 to 662 | 2.4 to 2.9% | 0.7 to 1.0% |

Of the 43,000 searches over 400 ms:

| Searches | Count | Why |
|---|--:|---|
| The hot tag | 18,000 | Nearly all in the flare's first 3 s. Its seven holders got 11,000 requests a second through contacts, and answered 2%. Relays had no page yet, and refused. |
| Several words, or the tag and one, all in over 0.5% of posts | 10,300 | They read many lanes, with over 40 lookups, and some are refused. |
| Any with a word in under 0.5% | 10,100 | 1 to 4% of each kind. 0.6 to 1.3% were flagged. We did not trace these. On one machine they are ranges with several holders away or hostile. |
| People | 3,500 | Their p99 halved, from 1,091 to 563 ms. |

One common word by itself is now the quickest search of all, at 130 / 270 ms. So lanes that last and the map did what they were for, and did not touch the three larger causes.
Without the flare's first 3 s the p99 would still be about 520 ms. We do not know whether naming the holders to a flare's first readers, which helped on 2,000 peers, is what swamped them here. One seed cannot say.

**What went wrong with the run.** We timed 128 machines and gave 24 back. Two more then lost 55 and 79% of their processor time while preparing, so we began again without them. But the loss moved from machine to machine: in one sample 22 lost over 12%, and one 79%.
The common clock follows the worst, and was slowed 24 times where the last run needed 8. At that rate the machines' time would have ended during the recovery. That was plain when the traffic began, and we went on for the waits alone.
Choosing machines once is not enough. The lab would have to move peers off a slow machine, or the run needs machines of its own.

## 100,000 peers again, and a tenth that die among 20,000

The run of 400,000 was too slow to reach its audit, so these two began beside it, with the fixes that it had and a few more.

**Questions.** With seed 9101 again, do the day's fixes end the stuck ranges, the pending writes and the audit's stalls? And where tables are sparse, how long do searches wait, and do all ranges save again, when a tenth of the peers die during the event?

**Answers,** at 9e6acddb. Both were valid in every stage, and **both failed.** They took 78 and 9 core-hours in their stages.

| 100,000 peers, seed 9101 | Searches, ms | The hot tag, p99 | Flagged | Flagged in the flare's first second | Saved, p50 / p95 / p99, s | In the audit: lacking, pending |
|---|--:|--:|--:|--:|--:|--:|
| d9ae4380 | 152 / 1,010 | 1,150 | 1.23% | 5.3% | 0.76 / 7.5 / 61 | 71, 2,218 |
| 9e6acddb | 148 / 581 | 501 | 0.75% | 1.6% | 0.72 / 4.8 / 13 | 42, 45 |

The fixes were made on this seed, so the gain may be flattering. It brings the p99 back to about where f43f7a9a had it, with 563 ms. No gap was silent.

- The ranges that were stuck before now save. Another stopped at 51 s and never went on, and two more stopped during the audit. The first has ten honest members, of which three replicas stayed `catching-up` for a minute with no traffic. So [that bug](../bugs/load/busy-range-loses-every-lease.md) has a further cause, or this is another.
- Four of the five lacking answers that the report kept were for "to", "i", "a" and "the", in the audit's first 0.05 s. Their lanes had been silent for 56 s. So [the cures for that](../bugs/load/crowd-outruns-votes-on-silent-lanes.md) are not enough at this size.
- The tag with a word is unchanged, at 1,150 ms.

**A tenth of 20,000** died 10 s into the event. The lab killed the peers, and no machine was destroyed. In the next 30 s each second's p99 was 540 to 960 ms, from about 360, and 2 to 4.5% of answers were flagged, from 0.5%.
183 times a range saved nothing for over 10 s, and posts had a p95 of 21 s. Every timed post was saved in the end. Three ranges never went on, so one post of the audit stayed pending.
In the one that we read, three of the new replicas had been asleep, down or cut off since the deaths. Fences need three that were awake throughout, and in a storm that is too much to ask.

## 400,000 peers, with each search's time divided

**Questions.** No run has said where a search's time goes, only which searches were slow. At full size, how much of it is links, bytes, computing and waiting, and for what? How busy are the peers? Why are the slowest 1% last?
A small network cannot say: it has no flare of 12,000 searches a second, and few words with lanes. The last run of this size had no audit, so are the promises kept?

**Answers** are in [an entry of their own](where-the-time-goes.md).

## A tenth of 20,000 again, with fences from the flanks

**Question.** With seed 9301 again, do the three ranges that never saved again now do so? The rule was made on 48 members, and only a sparse network has so many ranges that one meets the case by chance.

**Answer,** at 350ea588, on five machines, with code that only prints why a range waits. It was valid in every stage, took 8 core-hours, and **kept every promise.** No range was stuck at the end, and no write was pending.
It is one run, of the seed that had failed. The waits are as they were: 203 times a range saved nothing for over 10 s, the longest for 59 s, and posts had a p95 of 21 s. Searches took 154 / 561 ms, with 2.1% flagged.

## 400,000 peers after the flare's cure

**Questions.** With seed 9501 again, is the flare's first second as quick as the others, as it now is on 5,000 members with the whole crowd? Do contacts that tell a flare sooner, and copies that are logged by tag, cost other searches anything?
How long do posts take, which the last two runs of this size could not say? If the machines are quick enough for an audit, are the promises kept?

**Answers** are in [the second table](where-the-time-goes.md#the-second-table).

## 100,000 peers with a date for each stretch, and with logs

**Questions.** On a new seed, does any range still stop saving, now that one unfetched entry no longer ends a replica's other leases? If so, what do its replicas say? Do all machines stop?
And why did the audit's first searches for the commonest words lack posts? That needs this size. On 600 members, 90 different searches at once for a word with 48 silent lanes were all whole, and a storm on 2,000 peers with 400 posts a second for one word kept the promises.

**Answers,** at a61ae365 with seed 9611, on 20 machines, with the event at its full size. It was valid in every stage, slowed 24 times in the traffic, and took 47 minutes and 120 core-hours in its stages (138 as held). All machines stopped. **It failed.**

| | This run | The one before, at 9e6acddb with seed 9101 |
|---|--:|--:|
| Writes pending in the audit | 44 | 45 |
| Flagged answers of the audit that lacked a saved post | 15 | 42 |
| Answers that lacked one with no flag | 0 | 0 |
| Searches, p50 / p99, ms | 148 / 569 | 148 / 581 |
| Flagged | 0.66% | 0.75% |
| Saved, p50 / p95, s | 0.70 / 4.4 | 0.72 / 4.8 |
| Age of the hot tag's newest result, p99, s | 4.9 | 3.1 |

The seeds differ, so no row shows a gain. The last one is worse, and is not traced.

**A date for each stretch was not enough.** Fifteen times a range had no quorum for writes for over 10 s. Thirteen recovered within 17 s, and one after 38 s. Its neighbour was stuck from 8 s, before the event, to the end.
Its five replicas were honest, awake and agreed on their set. Each had often not heard a fellow's poll for 20 s, and none had finished copying any other. Two were in doubt, with a set still owed. The five pending writes that the report shows all waited there.
Its first replica stored 1,240 small records a second long after the traffic. [Those were probably the flooders' profiles](../bugs/load/stray-profiles-stop-a-range.md).

**The first searches after the silence.** In four of the five that the report shows, the query was `the` or `a` alone. The reader's first calls came back after about 950 ms, and its relays were silent or busy for as long.
It turned to the holders after 1,140 ms of its 1,250, or never. The fifth was for one millisecond of the event's word, over its lanes. [Both were open then](../bugs/load/first-searches-after-a-silence.md).

**What went wrong with the run.** We gave it 5,000 peers a machine, where the last had 3,300. The fullest held 24 GB under a limit of 27 GiB, spent 59% of one sample on garbage collection, and slowed the common clock 80 times.
We raised the limit to 30 GiB in the running processes as the traffic ended. One machine also lost up to 62% of its processor time to its host. Thirty machines would have cost less. A peer holds 4 MB.

## 100,000 peers with paced profiles and widths

**Questions.** On a new seed, is any range still stuck, now that stray profiles are paced? Are the audit's first searches after the silence whole? Both fixes were made on small networks.
Do the lab's widths work on many machines? That must be known before the full size is paid for.

**Answers,** at db95373f with seed 9721, on 29 machines. It was valid in every stage, slowed 8.7 times, and took 18 minutes and 58 core-hours in its stages (73 as held). **All promises were kept,** for the first time at this size with today's design.

| | This run | The one before |
|---|--:|--:|
| In the audit: lacking, pending | 0, 0 | 15, 44 |
| Answers that lacked a post with no flag | 0 of 722,741 | 0 |
| Searches, p50 / p99, ms | 145 / 499 | 148 / 569 |
| Flagged | 0.55% | 0.66% |
| Saved, p50 / p95, s | 0.66 / 4.2 | 0.70 / 4.4 |
| Age of the hot tag's newest result, p99, s | 2.8 | 4.9 |

The seeds differ, and the widths are the lab's gain. 96% of the peers had them, for 36 of the 52 terms that had lanes as the traffic began. Fifteen times a range had no quorum for writes for over 10 s, and each recovered.
With 3,450 peers a machine the fullest held 16 GB, and the run cost half of the last.

## 400,000 peers through the audit

**Questions.** With the same code and a new seed, are the promises kept at full size? No run of today's design has reached its audit there. Do busy words' posts keep up, and where does the time go after the work on the tail?

**Answers,** at db95373f with seed 9731, on 114 machines. It was valid in every stage, slowed 14 times in the traffic, and took 33 minutes and 423 core-hours in its stages (553 as held). All machines stopped. **It reached its audit, and failed it.**

- No answer of 2,342,940 lacked a post with no flag, and none showed a deleted one. 42 times a range had no quorum for writes for over 10 s, the longest for 39 s. None stayed so.
- **276 writes were pending** 57 s after the traffic. They were 0.09% of each second's posts, from the first on, and on about 180 devices. For 176 the first receipt named the writer's own turn at its author's shard. 33 waited for a lane of "the".
- **131 flagged answers of the audit's 14,748 lacked a saved post.** All were for "the", "a" and "and", whose lanes had been silent for 56 s.

[The third table](where-the-time-goes.md#the-third-table) has the waits. The report keeps five violations of a kind, so we took the others from the machines' summaries before they were given back.

## Faults at twenty times the load, on a machine of its own

**Question.** Does `run faults --peers 200 --load 20` pass? It is 400 processes in real time, so it needs 32 cores that do nothing else.

**Answers,** at c9c571c6. With its usual three minutes and seed 7501 it was valid and **kept every promise.** 10% of answers were flagged, and 95% of posts were saved within 61 s. The machine was 76% busy.

With `--for 10m` and seed 7502, a cut came 50 s after the network had begun to double, and every answer was flagged from then on. A minute later half of the peers were killed, and when they were back the machine starved. We stopped it after six minutes, so it has no verdict.

## Real faults with fences that last

**Question.** Fences now outlast restarts, and pass to newcomers. With real files, cuts and losses of power on 20 machines, does every range save again? No such run has passed, and the simulated one takes over an hour at this size.

**Answers,** at 313d63f3 with seed 89201. From 27 s into the event three machines were each cut off for 25 s, two lost power for 8 s, and two were destroyed.

- **No write was pending in the audit,** where the last run left 59. No answer of 36,426 had a silent gap. 7.3% of the timed ones were flagged, from 13%, and 95% of posts were saved within 27 s, from 39.
- **It still did not pass.** One flagged answer of the audit, for a later page of "the", lacked a post while its holders were busy. And the lab calls any such run invalid, since it counts a real cut's datagrams as lost.
- The report has one range without a quorum from 156 s to the end. That is probably the sampler's fault: three of its replicas were on a machine whose samples end at 81 s, and their neighbours still listed them.

## 100,000 peers after the full size's fixes

**Questions.** Since the last run of this size, gates' checks have an upload share of their own, searches borrow beside a backlog, sleepers rejoin later, and fences and joins have changed. On a second new seed, are the promises still kept? Do posts still wait for their writer's own turn, and does the busiest upload stay under 1 Mbit/s?

**Answers,** at b52e44fc with seed 9741, on 27 machines. It was valid in every stage, slowed 16 times, and took 96 core-hours in its stages. **It failed.**

- No write was pending, and no answer of 859,351 had a silent gap. Searches took 144 / 490 ms, with 0.54% flagged, and posts 0.65 / 4.2 s. The busiest upload was 982 kbit/s.
- **14 flagged answers of the audit lacked a post.** All were for "the", in its first seconds. So [letting searches borrow](../bugs/load/backlog-stops-votes-on-silent-lanes.md) is not the whole cure, and the last run's pass was in part luck.
- **One of those showed six posts that had been deleted about 50 s before.** [That has an entry](../bugs/searches/flagged-answer-shows-deleted-posts-after-a-silence.md).
- 114 slow posts named their writer's own turn, against 117, and their p95 fell from 35 to 19 s. That is too little to confirm the gates' fix.
- A peer took 17.7 ms of processor time a second, against 13.2. These machines lost twice as much to their hosts and were of another kind, so we cannot say whether the code costs more.

## 20,000 peers with edits, follows and loose searches

**Question.** No run with lanes, relays and partial tables has had those requests. Do edits and their retractions keep the promises there? 4,000 peers have no flare of 12,000 searches a second, so this takes 20,000.

**Answers,** at e12ac869 with seed 9801, on seven machines, for 13 core-hours. It was valid, and **failed:** 1,380 writes had not resumed in the audit, and two flagged answers lacked a post. No gap was silent, and no answer had a deleted post or an outdated text.
It was a poor choice of run. The flare is twenty times the share of so few peers, so writers' pace fell everywhere and the median post took 2.8 s. With no run without edits beside it, it could not say what they had added.

## Failing machines on five new seeds

**Question.** Does `run machines` keep the promises on 2,000 peers, on five seeds? Each run takes over an hour and 8 GB, so they run side by side on machines of their own.

**Answers,** at e12ac869 with seeds 89301 to 89305. **All five kept the promises.** They flagged 6.9 to 9.0% of answers, and saved 95% of posts within 23 to 39 s. Each took 28 to 37 minutes on three idle cores.

## 100,000 peers with edits

**Question.** Three cures that were made on small networks have not ended the audit's flagged answers for "the". With seed 9741 again, and code that only prints, why do its holders and relays make no page?
And do edits, follows and loose searches keep the promises where the flare is only four times the network's share?

**Answers,** at e312c619, on 29 machines. It was valid in every stage, slowed 9.6 times, and took 79 core-hours in its stages. **It failed, by far more than any run without edits.**

- No answer of 903,160 had a silent gap, and no whole one had a deleted post or an outdated text. Searches took 151 / 766 ms, with 1.1% flagged, and posts 0.70 / 10.8 s.
- **14,321 writes had not resumed.** [The flare's first lanes had collapsed](../bugs/load/first-lanes-take-every-delete.md) under its deletes and edits.
- 84 flagged answers of the audit lacked a post or a follow. Twelve findings were deleted posts or outdated texts in flagged answers for "the", [whose cause](../bugs/searches/flagged-answer-shows-deleted-posts-after-a-silence.md) was fixed while this ran. So was [that of its missing pages](../bugs/load/mimics-stop-votes-on-silent-lanes.md), which was found among 600 peers before this run had printed anything.
- One search for a timeline ended at once with `context deadline exceeded`, and no answer. [That is fixed](../bugs/load/busy-peer-fails-a-search-with-no-shard.md).

## 100,000 peers after the cure for mimics

**Question.** On a new seed and without edits, are the audit's first searches for the commonest words whole now? Do gates whose checks are rationed still admit their honest authors under the storm's floods?

**Answers,** with the peer of 586f0935 and seed 9811. It was valid, and took 64 core-hours in its stages. **It failed, by eight flagged answers** for "a" that lacked a post. "the" was whole.
The holders of "a" were too busy with writes to borrow the upload for a vote, [which is the second cause](../bugs/load/busy-holders-cannot-vote.md). No write was pending, and 95% of posts were saved within 3.7 s.

## 100,000 peers with edits, and four first lanes

**Question.** With seed 9741 and edits again, do the flare's first lanes still collapse if there are four of them? Only this size has that flare beside ordinary load.

**Answers,** at 444f8fac. It was valid, and took 75 core-hours in its stages. **No first lane collapsed, but it still failed.**

| Seed 9741, with edits | Two first lanes | Four |
|---|--:|--:|
| Writes that had not resumed | 14,321 | 3,109 |
| Flagged answers of the audit that lacked something | 84 | 33 |
| Deleted posts or outdated texts in those | 12 | 0 |
| Timed posts that were never saved | 896 | 682 |
| Searches, p50 / p99, ms | 151 / 766 | 149 / 650 |
| Saved, p50 / p95, s | 0.70 / 10.8 | 0.66 / 7.6 |

Each is one run, and the second also had the first cure for mimics and the one for relays' pages. Two stretches stopped for good.
One had four hostile members among ten, two sleepers and the tag's lane 27. Most of the posts that were never saved waited for the tag, and the two whose receipts we read waited there.
The other was the home of the event's word, from 7 s into the audit. That is not traced. An edit that adds a word meets no post in its lane and so goes on to the home, as the audit's repeats may.

## The last runs

**Questions.** With busy holders borrowing for their votes, does seed 9811 pass? Do two seeds that have guided no fix? With today's rules for sets, do failing machines still keep the promises, in virtual time and on real ones? Does the storm with edits on 4,000 peers?

**Seed 9811,** at 611040da, **kept every promise.** Searches took 144 / 467 ms, with 0.45% flagged, and posts 0.65 / 3.7 s. That seed had guided the fix.

**4,000 peers with edits** kept the promises on three new seeds, at 1a4f253e.

**Real machines,** at 1a4f253e with seed 89501, had the same faults as before, from 42 s into the event. **The run did not pass.**

- The lab now [tells the cuts from starvation](../bugs/lab/real-cut-passes-for-starvation.md), and counted no lost datagram. But on three machines up to 3.5% of packets waited 20 ms, and two more were late in the recovery. They were 19% busy, and their hosts took 8%. So it is invalid all the same.
- No write was pending in the audit, no range was stuck, and no gap was silent. 15% of timed answers were flagged, from 7%, with other machines struck.
- Seven flagged answers of the audit lacked a post. The five that the report kept were for "my" and "i". In the two that we read, most holders said `busy`. This audit looks for 1,000 posts on each machine, so it probably sends one word's holders [more queries than they can answer](../bugs/load/swamped-set-serves-nobody.md).

**Failing machines in virtual time** kept the promises again on five more seeds, at 1a4f253e.

**Seed 9821,** at 258190de, had guided no fix. **It failed, by one flagged answer** of the audit. No write was pending, and none of 860,780 answers had a silent gap. Searches took 144 / 520 ms, with 0.60% flagged, and posts 0.65 / 3.8 s.
[That answer](../bugs/load/busiest-member-cannot-search.md) came from the busiest uploader of the run.

**Seed 9831,** at 084e6e84, had guided none either, and **kept every promise.** [The manual](../../docs/verify/performance.md#the-storm) has its figures. So one fresh seed of two passed, and we ran no third.

The full size was not run again. It would have taken over half of the budget, and the causes of its last failures could be checked on 100,000. So the cures for its pending writes and its silent lanes are unproven there.

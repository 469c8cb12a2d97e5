# Where the time goes

The main job at full size: the storm on 400,000 peers, with 30,000 searches and 5,000 posts a second, and a flare of 12,000 and 1,500 more from second 15 on. [The lab's `time.txt`](../../docs/verify/lab.md#where-the-time-goes) has the method.

**A typical search takes 1.6 times its limit. The slowest 1% took three times theirs, and now take 2.3 times.** The quick ones wait for links. The slow ones wait for the 1% of members that have used up their upload, and for the further rounds that follow.

## The first table

This is bd58d320 with seed 9501, on 102 machines of 8 cores, with [the storm's command](../../docs/verify/performance.md#the-storm). It is one run, valid in every stage, with the clock slowed 27 times. All 1,781,142 timed answers were checked, and none had a silent gap.
It was stopped 2 s after its 45 s of traffic, so it has no audit. Stores began with 20 posts a peer, not 375.

| How long | Half | 90% | 99% | The last | Limit: half, 99% |
|---|--:|--:|--:|--:|--:|
| A search has its first route, ms | 63 | 100 | 154 | 1,243 | |
| Its first page | 101 | 166 | 304 | 1,330 | |
| **Its answer** | **153** | **267** | **649** | **1,756** | **96, 219** |
| Before the flare | 154 | 243 | 486 | 1,753 | |
| In the flare's first 3 s | 171 | 374 | 998 | 1,751 | |
| Later in the flare | 152 | 267 | 613 | 1,756 | |
| One word | 147 | 225 | 444 | 1,751 | |
| Several words | 164 | 296 | 716 | 1,756 | |
| The hot tag | 109 | 257 | 828 | 1,750 | |
| The hot tag and a word | 183 | 345 | 1,131 | 1,751 | |
| People | 168 | 281 | 612 | 1,457 | |
| Deep | 169 | 365 | 1,150 | 1,751 | |
| **How busy a member was** | | | | | |
| Upload, kbit/s, of a budget of 800 | 210 | 473 | 774 | 989 in 10 s | |
| Its uplink was sending | 4% | 9% | 15% | | |
| Its disk was syncing | 1% | 4% | 14% | 51% | |
| Computing, of one core; the mean of all peers, with the lab's own work | 2% | | | | |

| A search's critical path, mean ms | The quickest 90% | The next 9% | The slowest 1% | Share of the slowest that lost most here |
|---|--:|--:|--:|--:|
| Waiting for links: the first lookup | 58 | 87 | 85 | 0.1% |
| The first read, until enough of seven holders have answered | 67 | 86 | 91 | 0.5% |
| Further lookups and reads | 7 | 96 | 257 | **38%** |
| Waiting out peers that did not answer | 6 | 36 | 217 | **24%** |
| Sending a request again | 3 | 23 | 157 | **22%** |
| Held in the reader's upload queue, or by the callee | 4 | 11 | 89 | 9% |
| Being refused by a busy peer | 1 | 8 | 63 | 6% |
| Sending bytes | 6 | 8 | 12 | 0 |
| Computing at the reader | 0.2 | 0.4 | 0.5 | 0 |
| In all | 151 | 356 | 973 | |

So the long tail, from 90% to the last, is 1.5 s. Searches end at 1.75 s with what they have. These waits are raw: 0.11% of answers lacked a due post, all of them flagged, and 0.89% were flagged in all.
No search waits for a disk, since simulated ones read at once. The slowed clock hides computing, which [adds about 3 ms](../../docs/verify/lab-clock.md#how-far-it-differs-from-real-time) in real time.

**The limit** is set by the links. A reader must cross its own twice, which takes 40 ms at the median and 128 at the p99. A right answer also needs four of seven holders, each behind a link of its own.
One round trip to holders that the reader already knew takes 96 / 219 ms, by [a model](../decisions/reads-ahead.md) with the storm's delays, loss and 11% of useless holders. Bytes and computing are far from any limit: members used a third of their upload.

## Why the last were last

- **Not a slower machine.** Under 1% of the slowest lost most on their first trips. Readers with over 65 ms of access delay are 0.9% of all, and make 6% of the searches over 400 ms.
- **More work.** 43% of the 56,700 searches over 400 ms made over 40 lookups, for lanes. Two thirds of those were for several words. In many of the slowest, the rarest word's read is late or refused, and the reader then starts on "the" or "a", with 8 lanes and then 24 more.
- **Waiting for busy peers.** 44% of those over 400 ms met a refusal. 1% of members were within 4% of their budget. Some hundreds of those lie just before the tag's home. Most refusals that we read were at homes and lanes of words in over 0.3% of posts. It gets worse as the run goes on: outside the flare's first second the p99 crept from 475 to 725 ms, and flags from 0.6 to 1.2%.
- **The flare's first second** had 8,400 of them. The tag's holders got 25,000 reads a second, and its slowest searches lost 412 ms on sending again and 310 on silence.
- **Faults and liars.** Of the silent peers that the slowest waited for, 18% were stalled, 16% asleep, 8% hostile or gone, and 58% sound. Among the 99 slowest that two machines kept, eight looked up some 64 lanes for a word that has none. By the code, one hostile holder can cause that whenever only four honest ones answer.

That run counted a call as unanswered even after the reader had given it up. So its silence includes some pauses, and its share of sound peers is too high. Five of those 99 were later pages that made a few reads and still ended at the deadline. The code holds such a page back while its reader's upload is in debt.

## The lab's own time

The machines move in step, so only loading and checking have a first and a last. The run took 41 minutes and 584 core-hours as held.

| Stage, real seconds | Half | 90% | The last | Machines were |
|---|--:|--:|--:|---|
| Loading, to within 15 s | 112 | 127 | 277 | |
| Starting, for 10 s | | | 201 | 19% busy |
| Warm-up, for 30 s | | | 324 | 34% busy |
| Traffic, for 45 s | | | 1,314 | 34% busy, and lost 11% to their hosts |
| Checking | 72 | 89 | 161 | |

They mostly waited for the slowest of the moment. One lost 36% of its processor time to its host over the traffic, and one 52% in a sample of 4 s. With every core busy, the traffic would have taken 450 s.

**Posts have no figure.** The stop marked every post that had ever been pending as away, so the report gave them a p99.9 of 2 s. The last run of this size had that fault too, and we took it for a lack of polls. It is fixed.

## The second table

This is bee10588, with the same command and seed, after [two cures for a flare's onset](../decisions/onset-of-a-flare.md) that were made without it. The clock was slowed 16 times, on 100 machines.
**Only 12 machines' records survived,** with 205,885 timed searches. The machines' time ran short, so we stopped it after 43 s. Five machines then never finished stopping their peers, and the rest waited for those. We did not trace that, and eight small runs that we interrupted all stopped.
The twelve were valid, and we do not know that of the others.

| Raw waits, ms | Half | 90% | 99% | The last | 99% in the first table |
|---|--:|--:|--:|--:|--:|
| A search has its first route | 63 | 100 | 154 | 1,099 | 154 |
| Its first page | 102 | 168 | 287 | 1,206 | 304 |
| **Its answer** | **153** | **262** | **576** | **1,753** | **649** |
| Before the flare | 154 | 245 | 492 | 1,750 | 486 |
| In the flare's first 3 s | 155 | 261 | **576** | 1,750 | **998** |
| Later in the flare | 152 | 269 | 618 | 1,753 | 613 |
| One word | 148 | 228 | 461 | 1,750 | 444 |
| Several words | 165 | 298 | 691 | 1,753 | 716 |
| The hot tag | 107 | 206 | **355** | 1,750 | **828** |
| The hot tag and a word | 180 | 336 | 1,055 | 1,750 | 1,131 |
| People | 169 | 283 | 631 | 1,454 | 612 |
| A post is saved; the limit is 290 at the median | 792 | 7,654 | | | |

| A search's critical path, mean ms | The quickest 90% | The next 9% | The slowest 1% | Share of the slowest that lost most here |
|---|--:|--:|--:|--:|
| Waiting for links: the first lookup and read | 125 | 174 | 183 | 1% |
| Further lookups and reads | 7 | 90 | 305 | **54%** |
| Waiting out peers that did not answer | 4 | 24 | 125 | 13% |
| Held in the reader's upload queue, or by the callee | 3 | 11 | 108 | 11% |
| Being refused by a busy peer | 1 | 8 | 77 | 10% |
| Sending a request again | 3 | 21 | 62 | 8% |
| Pausing, with no call out | 1 | 4 | 40 | 4% |
| Sending bytes, and computing | 7 | 8 | 13 | 0 |
| In all | 150 | 340 | 913 | |

- **The flare's first second is like the others.** 3.2% of its searches took over 400 ms, from 19%. Before it, that share was 1.9% in both runs, and after it 3.0 and 3.1%. So nothing else moved. Members were as busy as before, and 0.86% of answers were flagged.
- **Posts fall behind.** 13% took over 2 s at first, and 26% at the end. 6.3% were pending at the stop, and so were 1% of those from the first seconds. The commonest obstacles were a home's or a lane's upload, and silent replicas.
- **The checker found 12 silent gaps, which we take for its own.** Each was a search for a person by the name that they began with. An author's writes all fall to one machine, and all twelve fall to the five whose writes were lost, which chance would not do. So they had probably been renamed. The checker should excuse such authors, and does not.

## The third table

This is db95373f with seed 9731, after [the work on the tail](shortening-the-tail.md), on 114 machines. It is one run with all of its records, valid in every stage, and slowed 14 times.
The seed is new, and the lab now [gives its peers widths](../bugs/lab/storm-had-no-widths.md), so **no row shows the product's gain by itself.**

| Raw waits, ms | Half | 90% | 99% | The last | 99% in the second table |
|---|--:|--:|--:|--:|--:|
| A search has its first route | 63 | 99 | 152 | 1,129 | 154 |
| Its first page | 99 | 158 | 258 | 1,291 | 287 |
| **Its answer; the limit is 96 at the median and 219 at the p99** | **152** | **243** | **511** | **1,766** | **576** |
| Before the flare | 153 | 223 | 421 | 1,766 | 492 |
| In the flare's first 3 s | 155 | 252 | 499 | 1,758 | 576 |
| Later in the flare | 152 | 250 | 560 | 1,760 | 618 |
| One word | 149 | 221 | 387 | 1,757 | 461 |
| Several words | 161 | 258 | **751** | 1,766 | 691 |
| The hot tag | 104 | 219 | **417** | 1,755 | 355 |
| The hot tag and a word | 168 | 288 | **1,450** | 1,759 | 1,055 |
| People | 170 | 279 | 533 | 1,456 | 631 |
| Deep | 166 | 302 | 1,250 | 1,755 | |
| A post is saved; the limit is 290 at the median | 743 | 4,128 | 36,901 | never | |
| A member's upload, kbit/s, of a budget of 800 | 191 | 468 | 785 | 853 | |
| Its uplink was sending | 4% | 9% | 16% | 17% | |
| Its disk was syncing | 1% | 3% | 23% | 43% | |
| Computing, of one core; the mean of all peers | 1.5% | | | | |

| A search's critical path, mean ms | The quickest 90% | The next 9% | The slowest 1% | Share of the slowest that lost most here |
|---|--:|--:|--:|--:|
| Waiting for links: the first lookup and read | 125 | 173 | 174 | 1% |
| Further lookups and reads | 5 | 64 | 222 | **35%** |
| Waiting out peers that did not answer | 4 | 25 | 286 | **29%** |
| Being refused by a busy peer | 1 | 8 | 157 | 15% |
| Sending a request again | 2 | 18 | 67 | 10% |
| Pausing, with no call out | 1 | 5 | 67 | 7% |
| Held in the reader's upload queue, or by the callee | 4 | 7 | 32 | 3% |
| Sending bytes, and computing | 6 | 8 | 13 | 0 |
| In all | 148 | 307 | 1,017 | |

- **The p99 is 12% lower, but three classes got worse,** and so did the very slowest. 0.27% of answers lacked a due post, all of them flagged, against 0.12%. 0.72% were flagged, against 0.86%.
- **The last are last because they wait for busy holders.** Further rounds are down from 54% of the slowest to 35%, and silence and refusals are up from 23% to 44%.
- **It does not settle.** From second 23 to second 43 the p99 went from 495 to 772 ms, and answers that lacked a post from 0.16 to 0.56%. So a longer run would be worse.

| Stage | Real seconds | Machines were |
|---|--:|---|
| Starting, for 10 s | 157 | 21% busy |
| Warm-up, for 30 s | 226 | 37% busy |
| Traffic, for 45 s | 682 | 44% busy, and lost 7% to their hosts |
| Recovery, for 45 s | 508 | 52% busy |
| Audit, for 19 s | 97 | 42% busy |

## What stands in the way

| Aim | Measured | Obstacle, and the measurement that shows it | What was tried |
|---|--:|---|---|
| A p99 of 440 ms, or twice the limit | 502 | **Words in 0.5 to 3% of posts get more different queries than their holders can answer.** Relays cannot merge those, and every lane gets every read. Searches for several terms whose rarest is such a word are 4% of all. 15% of them take over 400 ms, and they are about 70% of the answers that lack a post. 1% of members are at their budget while the median uses a quarter. | [Ranking readers](../decisions/swamped-sets.md) raised a swamped set's answers from 2 a second to 45. More copies of such a word were not built. |
| The same | | **A right answer waits for four holders, and then for the rest.** The first page comes at 99 ms, and the answer at 152. Words too rare to be busy have p99s of 395 to 440 by themselves, among sleepers and stalls. | That is [the price](../decisions/hearing-holders.md) of defeating four liars. |
| Posts' p95 of 2 s | 7.7 s | **A post needs a quorum at each of some 15 shards, so it waits for the worst.** 10% took over 2 s in the first second, and 24% in the last ones. The commonest obstacles were a lane's upload (10,657 posts), a gate that disagreed about its set (4,534), a home's upload (4,397) and its silence (3,887). | [Acknowledgements have a share of their own](../decisions/posts-of-busy-words.md). A way round a stuck shard could not be made safe. |

So the busy few need less to do, or their reads must spread. [Where the network breaks](limits.md) has the same wall under more load.

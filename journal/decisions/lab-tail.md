# A benchmark of the slowest searches, on one machine

**Problem.** On 400,000 peers the p99 was 578 ms, and on 4,200 it is 302. [Its causes](../measurements/climbing-to-full-size.md#every-size-with-one-commit) exist only at full size, where a run costs 240 core-hours.
A new layout of big terms needs dozens of runs. [The manual](../../docs/verify/tail.md) has the method that was chosen, and its figures.

## Options

| Option | Verdict |
|---|---|
| The ladder and the pairs, weighed into one estimate | It gave 136 / 451 ms. It has no people, no tag, and no load on the lists that it reads. The estimate is removed, and the two scenarios stay. |
| One storm of 10,000 peers on real sockets, with sampled words, names and the tag's whole crowd | Not run. That crowd needs 7,800 relays, so every holder of everything else would be one, against 4% at full size. Each holder would also keep its own copy of the past. |
| The tag's 12,000 lookups a second, of which an eighth go on to relays | It takes a hook in the reader, which ties the lab to today's relays. |
| The storm with 40 words merged into one, on a 40th of the peers | Every word then has its true rate, and no weights are needed. But it is in 40 times its share of the posts, so no search is deep, and the commonest hundred become two or three. **Used for names,** where none of that matters much. |
| Sampled words with their real partners in queries | A partner that is not sampled has a short list, so the reader takes it for the rarest and is done at once. Partners must be sampled words too. |
| **Four parts in virtual time, pooled by weight** | Chosen. Each has only its own load, they run side by side, and a developer can run one. |

The tag's part rests on a similarity. A table has 4√N members, a term 3√N contacts, and a reader 2√N. With a crowd in proportion to √N too, a contact sees as many lookups as at full size, a relay serves as many readers,
the tree is as many tables wide, and a reader knows as many relays. What differs is the tree's depth, the number of lanes, and how often each reader searches.

## What it costs

A storm in virtual time takes 10 ms of CPU a second for each peer, and about 200 µs a packet. Its profile is flat. Hostile callers send a third of the packets.
Recovery and the audit took a third of a short run, so the parts have none. A loaded posting costs about 0.1 ms, since each of its ten holders goes through it twice as it starts. That is why lists end at 200,000.

The parts keep only half of 32 cores busy. `people` is the last to end though it is cheap: a holder ranks a shard for some 20 ms, and virtual time waits for it.

## Against the run of 400,000

We asked for the p50 within a tenth, and each p99 and the bytes within a quarter. The peer of f43f7a9a ran under this lab, whose patch applies to it. **Most p99s miss,** and no constant was changed to make them fit.

| Over 400 ms, of all searches | 400,000 peers (of about 1.7 million) | Here |
|---|--:|--:|
| Words that took two rounds or more | 1.3% | 3.1% |
| People | 0.41% | 0.23% |
| The hot tag | 0.26% | 0.06% |

**Words are too harsh** on 4,000 peers, which is what those three seeds had. Their 130 or so lanes, 256 gates and all contacts share 1,700 awake members, where at full size one member in 17 holds a lane.
Even words with 3 posts a second had 4% of their answers flagged, against 0.3% in the part for rare words, so we take it that their holders were swamped by other terms.

One run of 12,000 peers tested that, with seed 1, 15 s and the fifth release's peer. It took 97 core-minutes, and its live heap was 21 GB. A peer sent 137 kbit/s, against about 100 at full size.
No word beyond rank 512 had a flag, and words that took two rounds or more fell to 2.4%. But seed 1 was also the kindest on 4,000, so this does not show how much the size gains. We chose 10,000 to stay within 64 GB.

In that run `#repost`, of ranks 257 to 512, had lanes and gave a third of the slow searches. It was in every seed, since each span's middle word was taken. Those of the lighter strata are now drawn from the seed.

**The tag is too kind,** at 324 ms against 466. These are guesses. A reader here searches four times as often as at full size and has a tenth of the contacts, so it nearly always has the rumour, and knows which relays are away.
The first seconds also hit the home with a tenth of the crowd. A run with `crowd=100%` would test the last.

**People are too kind,** at 656 ms against 1,091, which is near the 606 of 100,000 peers. Merging 16 names takes a quarter off the commonest, and three seeds have only three of the 16 initials.
At full size a few of those holders are also contacts or lanes of busy words. Neither was tested.

## The second form

Everything above is the first form, which gave 813 ms against 578. Reading its load, peer by peer, gave four causes. Their cures were measured only together.

| Cause | Cure |
|---|---|
| Every reader and holder also sent 0.4 posts a second, 30 times its true rate, and untimed searches. | Extras send them. |
| With 130 lanes among 1,700 members, nine sets in ten share a member with a lane. At full size one in ten does (computed). | The four commonest words have a part of their own. Two small networks cost far less than one of 10,000. |
| A reader searched for the tag ten times as often as at full size, and so knew its relays. | Timed readers search at the true rate. |
| Changing a name's initial merged names that lie 5 apart in a span of 80, and not 16 neighbours. The commonest kept a third of its bearers (computed), not three quarters. | Names are drawn until they have the initial. |

| f43f7a9a's peer, not deep | 400,000 peers | First form | Second form | 51235a6d's peer, second form |
|---|--:|--:|--:|--:|
| All, p50 / p99, ms | 145 / 578 | 138 / 813 | 135 / 457 | 135 / 446 |
| One word | 391 | 489 | 328 | 329 |
| Several words | 651 | ∞ | 492 | 503 |
| The hot tag | 466 | 324 | 362 | 374 |
| The tag and a word | 892 | 1,450 | 564 | 534 |
| People | 1,091 | 656 | 659 | 758 |
| Flagged | 0.40% | 1.0% | 0.31% | 0.27% |
| A search, kB | 67 | 52 | 55 | 56 |
| Seeds' own p99s | | 599, 1,451, 685 | 434, 459, and 453 without `common` | 446, 447 |

Seven of the nine figures are now within their limits, some barely, and the seeds agree. No constant was fitted. A seed takes 98 core-minutes, from 200, also since the traffic lasts 18 s.

**Wrong guess: the names.** The merge was a real error, but mending it moved people from 656 to 659 ms. Their 1,091 is still unexplained.

**It fails the check with 51235a6d,** whose true p99 is 813 ms. That run's worst were two spells in which the relays of "the" stood still, because side queries such as `the cat` used up their reads.
Here the commonest sampled word is of rank 4, with a fraction of the side queries of "the", and 18 s may hold no spell. That is a guess. The next thing to try is rank 1 as a stratum of its own.

**What is left is kind everywhere,** even to rare words, at 280 ms against 345. These are guesses too:

- Splitting the parts removed all interference, where full size has some: one set in ten meets a lane, and one member in twenty relays the tag.
- With a twelfth of the crowd, hardly any query of the tag and a word is hot enough for relays of its own. At full size dozens are, and share the tag's.
- The large run had real sockets and a slowed clock, whose lateness counts as waiting.

**Cost.** The profile is flat, and no function has over 6%. Memory limits mattered: `common` took 66 core-minutes with 11 GiB, and 28 with 18 GiB and the next older peer. The first also shared its cores with more runs.

One of f43f7a9a's runs of `people` had a silent gap, which was not traced.

Not done: five seeds, and `--dying` at full size. On 800 peers, `rare` with the deaths took 166 / 562 ms where three replicas were left, which was 86% of searches, and 172 / 622 in all.

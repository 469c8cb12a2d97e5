# Against the fifth release and the rival

**Question.** What has the work since 4df89760 gained and cost, on seeds that no tuning used? These are all the runs, on one idle AMD EPYC machine of 32 cores.
Fixes were still being merged, so each part names its own commit. We did not measure each change by itself here.

## The storm

[Performance](../../docs/verify/performance.md#on-4000-peers) has the method. The newer commit had `suggestions=off`, `own-devices=off` and `key-time=0s` to match. Each ran under its own lab, so a difference may be the lab's too.
The clock was slowed by at most 1.05 in the traffic. No timed search lacked a due post, and every timed post was saved.

| 4,000 peers, seeds 40101 to 40103 | 4df89760 | 6c98ec42 |
|---|--:|--:|
| Promises and audit | kept | kept |
| Silent gaps | none | none |
| Searches, p50, ms | 139, 138, 137 | 150, 149, 147 |
| Searches, p99, ms | 390, 408, 373 | 352, 350, 313 |
| The hot tag, p99, ms | 451, 537, 429 | 300, 258, 280 |
| Several words, p99, ms | 277, 284, 285 | 313, 316, 300 |
| Flagged, % | 0.46, 0.43, 0.43 | 0.42, 0.51, 0.31 |
| Saved, p50, ms | 560, 575, 553 | 538, 549, 527 |
| Saved, p95, s | 3.8, 3.4, 1.7 | 3.7, 3.7, 1.6 |
| A search, kB | 44, 47, 44 | 44, 45, 42 |
| A post, kB | 143, 146, 141 | 145, 148, 141 |
| Upkeep of a member, kbit/s | 37, 37, 39 | 37, 37, 39 |
| Processor time of the run, min | 40, 38, 40 | 39, 39, 38 |

| 4,000 peers, seeds 40101 to 40103; p50 / p99, ms | 4df89760 | 6c98ec42 |
|---|--:|--:|
| One word | 141 / 367, 139 / 337, 139 / 320 | 152 / 376, 151 / 386, 149 / 302 |
| Several words | 129 / 277, 128 / 284, 127 / 285 | 148 / 313, 148 / 316, 146 / 300 |
| The hot tag | 153 / 451, 144 / 537, 143 / 429 | 140 / 300, 131 / 258, 131 / 280 |
| The hot tag and a word | 134 / 382, 138 / 423, 135 / 396 | 151 / 366, 156 / 446, 152 / 372 |
| People | 151 / 480, 148 / 471, 149 / 489 | 164 / 492, 163 / 477, 163 / 483 |
| The event's first 10 s | 144 / 421, 138 / 366, 138 / 395 | 151 / 356, 149 / 379, 147 / 335 |
| The hot tag in those 10 s | 148 / 439, 139 / 357, 140 / 411 | 147 / 347, 141 / 303, 139 / 303 |
| Timed searches | 9,292; 9,234; 9,351 | 9,304; 9,234; 9,354 |
| Flagged | 43, 40, 40 | 39, 47, 29 |
| Saved, p99, s | 7.6, 7.6, 4.8 | 7.6, 9.1, 4.8 |
| Age of the tag's newest result, p99, s | 4.5, 2.3, 3.9 | 2.3, 2.6, 4.0 |
| Calls a search | 60, 61, 60 | 61, 61, 60 |
| Calls a post | 237, 241, 234 | 237, 241, 232 |
| CPU of a peer, ms a second | 7.0, 6.8, 7.2 | 7.1, 7.1, 7.0 |

- **The hot tag is the only class whose p99 fell with every seed.**
- **Every other class is slower at the median with every seed,** by 10 to 20 ms. That is about [what the cures cost](what-the-cures-cost.md), and it has not been won back.
- The median post is 22 to 26 ms quicker. Its tail, flags, bytes, calls, upkeep and processor time show no steady change of over 4%.
- A storm of this size has few busy words, so it says little about lanes.

## The tail

This is b266165d.

| | Must reach | Pooled | Seed 40101 | Seed 40102 |
|---|--:|--:|--:|--:|
| All searches, p50 / p99, ms | 150 / 380 | 147 / **544** | 146 / 578 | 148 / 530 |
| One word, p99 | 450 | 414 | 479 | 350 |
| Several words, p99 | 450 | **676** | 676 | 664 |
| The hot tag, p99 | 450 | 330 | 334 | 323 |
| The hot tag and a word, p99 | 450 | **899** | 1,151 | 816 |
| People, p99 | 450 | **509** | 503 | 517 |
| One round of lookups | 99% | **91%** | 91% | 91% |
| Flagged | 0.3% | **0.73%** | 0.79% | 0.66% |
| A search, kB | 50 | **66** | 65 | 67 |
| Whole through a million postings | 99% | **83%** | 60 of 65 | 47 of 64 |

2.5% of searches take over 400 ms, and seven in ten of those needed a further round of lookups.
**Posts of busy words fall behind:** in three of the four runs of `common` and `words`, 1.4 to 5.5% were not yet seen saved when the run ended.

We started each part with `murmur-lab run tail-PART --seed S`, and pooled them with `murmur-lab tail`.
The earlier peers' figures had other seeds, and two seeds of one peer have differed by 130 ms. So the fall of the pooled p99 from 663 to 544 ms is not a fair pair.

| Rarest word's rank; two seeds | Share, % | p50 / p99, ms | Flagged, % | Lacking a post, % | One round, % | kB |
|---|--:|--:|--:|--:|--:|--:|
| 1 to 8 | 8.9 | 98 / 433 | 1.5 | 0.09 | 94 | 42 |
| 9 to 16 | 2.7 | 132 / 799 | 1.0 | 0.63 | 83 | 74 |
| 17 to 32 | 2.6 | 140 / 719 | 0.9 | 0.55 | 89 | 67 |
| 33 to 64 | 3.2 | 152 / 472 | 0.6 | 0.35 | 92 | 76 |
| 65 to 128 | 3.6 | 165 / 888 | 1.3 | 0.06 | 72 | 114 |
| 129 to 256 | 3.8 | 201 / 1,750 | 3.2 | 0.63 | 40 | 138 |
| 257 to 512 | 4.2 | 172 / 826 | 1.7 | 0 | 82 | 80 |
| 513 to 1,024 | 4.6 | 169 / 623 | 0.5 | 0 | 89 | 65 |
| 1,025 to 2,048 | 4.6 | 152 / 552 | 0.7 | 0 | 88 | 56 |
| 2,049 to 4,096 | 5.3 | 146 / 470 | 0.3 | 0 | 95 | 50 |
| Rarer | 31.5 | 149 / 298 | 0.4 | 0 | 95 | 72 |

Ranks 129 to 256 are still the worst. The runs of `common`, `words` and `tag` had no silent gap, and we did not read that count for the others.

| Posts; seeds 40101, 40102 | Saved, p50, ms | p95, s | Not seen saved when the run ended |
|---|--:|--:|--:|
| `common` | 407, 383 | 1.9, 3.6 | 292 of 20,436; 898 of 20,270 |
| `words` | 403, 372 | ∞, 1.0 | 294 of 5,330; 2 of 5,601 |
| `tag` | 530, 526 | 3.3, 2.9 | 2 of 2,962; 4 of 2,954 |

The parts have no recovery or audit, so they do not show when those posts would have been saved. We did not trace them.

One seed of `--dying` shared the machine, and we stopped it after 13.5 minutes, when only `rare` had ended: 157 / 430 ms, with 2.1% flagged. Two ordinary seeds took 220 core-minutes, and the whole ran the cores nearly full. Give `--dying` a machine to itself.

## The rival

[Performance](../../docs/verify/performance.md#against-go-libp2p-kad-dht) has the figures. To fit three runs of each, the rival's harness left out its calm rows and its publishes, and took 300 samples a row at 16 four-word searches a second.
Its three other rows under faults still came first, so its tables had met the absent peers. Its figures are within 6% of [the earlier ones](../replaced/earlier-figures.md#against-go-libp2p-kad-dht-at-ac004c7f) at the median.
Its packets were at most 7 ms late at the p99 in the timed row, and 152 ms in the first run's warm-up. Each of its p99s rests on the slowest four samples.

Murmur's runs were valid for the first time, with 20 s of recovery and a clock that may slow (by at most 1.03 in the traffic). Its CPU a search is all peers' CPU in the traffic, divided by the timed searches.
**Its median was 121 ms at ac004c7f and is now 147,** though with other seeds and another lab. Several words slowed about as much in the storm.

## Machines that fail

These ran side by side in virtual time at df3780ab, for at most five minutes. [Performance](../../docs/verify/performance.md#faults) has the commands.
A run of `machines` on 600 peers (seed 40101) had not ended by then, so it has no verdict. The others kept the promises, had no silent gap, and saved every timed post.

| Run, peers, seed | Timed searches | Flagged | Flagged and lacking a post | Saved, p50 / p95 / p99, s |
|---|--:|--:|--:|--:|
| `machines`, 400, 40102 | 4,566 | 467 | 137 | 0.54 / 15 / 31 |
| `machines`, 400, 40103 | 4,620 | 272 | 90 | 0.54 / 21 / 33 |
| `machines`, 240, 40104 | 2,768 | 246 | 47 | 0.67 / 51 / 61 |
| `machines`, 240, 40105 | 2,734 | 280 | 51 | 0.80 / 45 / 57 |
| `blackout-for-good`, 240, 40101 | 2,855 | 2,292 | 17 | 59 / 107 / 157 |

The blackout had 150 s of traffic and not 17 minutes, so it cannot judge posts from 15 minutes on.
**None of its answers for ranges that kept their majority was whole from 60 s after the loss,** against a target of 99.5%. So the flags seem to cover the whole network and not single ranges. It is one seed, and we did not trace it.

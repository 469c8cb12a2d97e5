# Shortening the tail

**Question.** [At full size](where-the-time-goes.md) the slowest 1% of searches took 2.6 times their limit, and busy words' posts fell behind. What have the cures gained together, and what is left? Nothing here ran at full size.

**The weighted p99 fell from 488 to 386 ms, and flags from 0.42 to 0.25%. The slowest class did not move at its p99, and busy words' posts still stick at times.**

## The runs

These are the parts of [the benchmark](../../docs/verify/tail.md) but `deep`, on an idle machine of 32 cores, with seeds 51001 to 51003. Those guided nothing.
The first two commits ran in turn, and the third an hour later. It is virtual time, so the order does not matter. All 45 runs kept the promises that a run without an audit checks.

    murmur-lab tail --posts FILE --parts common,words,tag,people,rare --seed S

| Pooled, or by seed | Aim | ebb0a337 | 1ed73e72 | ee80b27a |
|---|--:|--:|--:|--:|
| p50 / p99, ms | 360 at the p99 | 146 / 488 | 146 / 512 | 145 / **386** |
| The p99 by seed | | 470, 597, 453 | 534, 575, 459 | 407, 402, 348 |
| One word | | 379 | 428 | 307 |
| Several words | | 519 | 559 | 417 |
| The hot tag | | 315 | 325 | 309 |
| The hot tag and a word | 550 | 1,006 | 890 | **1,014** |
| That by seed | | 1,081, 963, 1,006 | 1,110, 700, 830 | 1,450, 861, 595 |
| People | | 471 | 469 | 448 |
| Over 400 ms, % | | 1.80 | 2.00 | 0.90 |
| Flagged, % | 0.3 | 0.42 | 0.40 | 0.25 |
| Lacking a due post, % | | 0.04 | 0.04 | 0.01 |
| A search, kB | | 71 | 72 | 66 |
| `common`: posts' p95, s | 2 | 1.4, 1.1, 1.1 | 2.7, 1.2, 1.1 | 1.4, 1.1, 1.0 |
| Their p99, s | | 7.8, 4.2, 3.7 | never, 6.5, 3.7 | 10.8, 3.9, 2.5 |
| Not seen saved, of 20,400 | none | 43, 20, 116 | 262, 85, 89 | **115, 14, 2** |
| `words`: not seen saved, of 5,600 | none | 0, 0, 1 | 0, 1, 8 | 0, 0, 0 |

The middle commit has only two fixes, [of alarms](../bugs/searches/alarms-multiply-while-a-queue-drains.md) and [of the pace](../bugs/load/pace-swings-when-processors-are-short.md), which should change little here. So it shows the noise: about 25 ms in the pooled p99, and a factor of six in unsaved posts.
We did not rule out that those two cost the posts something. By that noise, the searches' gain is real, and **no gain for posts is shown.**

[The storm on 4,000 peers](../replaced/earlier-figures.md#4000-peers-before-and-after-the-work-on-the-tail) has few busy words. Its p99 fell by 16 to 23 ms with each of three seeds, and its posts did not change.

## Under load, and on phones

These are short, in virtual time on 600 peers, with seeds 54001 to 54003 and no audit. ebb0a337 and 7555c902 ran in turn, and no answer had a silent gap.
All have `--mode virtual --set audit=off --set settle=1s`, and the storms `--set suggestions=off --set own-devices=off --set key-time=0s`.

    storm --load 10 --for 12s --set data=10 --set warmup=8s --set lead-in=3s
    storm --load 20 --for 6s --set data=2 --set warmup=6s --set lead-in=2s --set event-from=1s
    phones --load 1 --for 40s --set data=10 --set warmup=15s --set lead-in=5s

| | ebb0a337 | 7555c902 |
|---|--:|--:|
| Ten times the load: p99, ms | 1,150, 728, 1,150 | 792, 485, 664 |
| Flagged, of 5,500 | 136, 41, 117 | 99, 26, 53 |
| Posts, p50, s | 3.3, 0.73, 1.3 | 1.1, 0.60, 0.95 |
| Twenty times: flagged, of 5,500 | 2,358, 1,116, 1,274 | 1,831, 550, 1,011 |
| The same on 2,000 peers, seeds 55001 to 55003: flagged, of 18,400 | 6,943, 8,793, 5,736 | 5,193, 6,541, 3,632 |
| Phones: p50, ms | 149, 145, 162 | 142, 143, 160 |
| Flagged, of 1,850 | 34, 20, 101 | **36, 21, 117** |
| Lacking a due post | 9, 10, 20 | **13, 9, 22** |

At twenty times, most posts were not seen saved within the run, by either peer. An [earlier ranking of readers](limits.md#a-sets-readers-tried-and-removed) had hurt a swamped network of 2,000, and this one does not in the first 6 s.
**Phones flag a little more with every seed,** which we did not trace.

## Each change

Each entry has its own runs. They were made side by side, on different commits, so the gains do not add up.

| Entry | What it gained |
|---|---|
| [busy-holders](../decisions/busy-holders.md) | In the small `common`, refused reads fell from 11,209 to 520, and the p99 from 465 to 404 ms. |
| [fewer-rounds](../decisions/fewer-rounds.md) | In `words`, searches over 400 ms fell from 3.6 to 2.0%. Its changes were not run apart. |
| [swamped-sets](../decisions/swamped-sets.md) | One word's whole answers a second rose from 23–39 to 51–57 when 100 are asked for, and from 1–2 to 44–51 when 300 are. The aims were 60 and 50. |
| [reads-of-many-lanes](../decisions/reads-of-many-lanes.md) | A page of 64 lanes takes half the bytes. |
| [posts-of-busy-words](../decisions/posts-of-busy-words.md) | Half as many lanes, and a backlog that drains sooner in a trial. |
| [countersignatures](../decisions/countersignatures.md) | One liar no longer costs 64 lanes. In `rare` that is within the noise on new seeds. |
| [The lab's widths](../bugs/lab/storm-had-no-widths.md) | This is none of the peer's gain, and is not in the table above. It will make the next large run look better, by some 45 ms at the p90 in the small `common`. |

## What stands in the way

| Searches over 400 ms, % of all | Three rounds or more | Two rounds | Refused | Relays | A slow link | Other |
|---|--:|--:|--:|--:|--:|--:|
| ebb0a337 | 0.35 | 0.99 | 0.15 | 0.05 | 0.09 | 0.17 |
| ee80b27a | 0.09 | 0.35 | 0.16 | 0.07 | 0.08 | 0.15 |

All of the gain is in further rounds. A search is counted under the first cause that applies, so some that were refused too have only moved to the right.

- **A p99 of 360 ms** needs the second round gone. Most of what is left of it reads a word's older ranges, which [only its home knows](words-and-people.md#words). The map would have to carry them.
- **The hot tag and a word** has half as many searches over 400 ms, 4.5% of its own and not 8.4. But 1.15% are still flagged, where 1.35% were, and a search that gives up takes over a second. So its p99 will not move until those go.
  In `common` at 549da953, seeds 51001 and 51002 flagged 39 of 1,378. 37 of those had met a refusal, and 11 came in the flare's first 1.6 s. In the two stuck ones that we read, several holders were busy and one was asleep, and the reader's further tries came half a second apart.
  So it is still [the wall of one set's upload](../decisions/swamped-sets.md#what-stands-in-the-way), and no matter of rounds.
- **Posts** wait while any of their twenty sets has no quorum, which lasts up to 15 s. [A detour to the home](../decisions/posts-of-busy-words.md#no-detour-to-the-home) would help the lanes among those, and was not made safe.

## What it cost

Testers found [a crash](../bugs/hostile-peers/declined-page-crashes-reader.md) and [a way to fill a reader's memory](../bugs/hostile-peers/nested-runs-fill-readers-memory.md) in the abridged references, within the hour. Both are fixed.
A search whose advised relays are all dead now ends at 1.75 s, not 1.25.
The peer grew by 1,400 lines, bug fixes included, and [the hot tag's newest result](../bugs/load/idle-relays-serve-old-pages.md) may be older at the p99.

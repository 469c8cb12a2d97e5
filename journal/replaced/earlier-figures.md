# Figures from before the runs of full size

Replaced by [today's figures](../../docs/verify/performance.md). These are of the commits that they name, and most predate wire version 3.

## One term at its full-size rate

Each is one run in virtual time at dfaea4c. `flare` has 1,000 peers, whose contacts see as few of a term's lookups as among 400,000. The other peers' load is not that of full size.

| | Saved, p50 / p95, s | The term's searches, p50 / p99, ms | Flagged | Newest result, p99, s | Busiest upload, kbit/s |
|---|--:|--:|--:|--:|--:|
| `flare --seed 3`: a new tag, 1,500 posts a second, and 12,000 searches a second for 0.4 s | 0.39 / 0.94 | 190 / **450** | 1 of 9,700 | 2.2 | 852 |
| A tag that already has a page of posts, with 6,000 searches a second for 0.3 s (seed 2, tuned on) | 0.42 / 0.93 | **251 / 1,251** | **3%** | 2.6 | 712 |
| A word with 1,500 posts and 150 searches a second, doubled after 4 s (seed 3) | 0.33 / 0.60 | 146 / 310 | none | | 894 |
| A word with 1,200 posts and 300 searches a second, `stalls=5%` and `hostile=5%` (seed 7) | 0.34 / 0.96 | 153 / **411** | none | | 896 |
| The same with 1,000 posts a second, and `sleepers=15%` too (seed 8, 9c6210d) | 0.36 / 2.0 | 151 / **744** | 3 of 3,600 | | 879 |
| `hot --mode virtual --peers 500 --for 24s --set cold=on --set data=20`, real posts, seeds 11 and 12; searches of the first 10 s | 0.44 / 1.5; 0.41 / 0.99 | 151 / 361; 146 / 323 | 2 of 20,800 | 2.3; 2.0 | 918; 882 |

All kept the promises. The middle four are `flare` with other `surges`. Bold figures miss their targets, mostly in a flare's first second. [The journal](../decisions/notices.md) has the same runs before notices.

## Huge terms and churn

| Run | Result |
|---|---|
| `calm --mode virtual --peers 1000 --for 80s --set long-lists=2 --set audit-pages=0 --set cold=on` | Two lists of a million paged to their ends, with no gap or repeat. The fullest store is 2.0 times the mean. |
| `calm --peers 200 --load 5 --for 120s --set long-lists=2 --set cold=on`, six cores | 224 deep searches: 378 / 702 ms, against a target of 1 s |
| `hot --mode virtual --peers 20000 --load 1 --for 21s --set event=absolute --set data=2` (ee6ac09, [ticking build](../../docs/verify/lab.md#large-runs-in-virtual-time)): 14 s of event | Promises kept. Busiest upload 948 kbit/s. Hot tag 407 / 1,251 ms; 13% flagged, and 0.78% lack a due post. Saved after 6.3 s at the median. |
| `churn --strict --mode virtual --peers 200 --load 1 --for 15m`, seeds 41 to 43 (5c03b2a) | All pass, and each loses storing peers. Repair is 0.67 to 1.35 times the bytes lost, five copies are back in 16 s at most, and churn raises the search p99 by up to 8%. |

The next runs are `churn --mode virtual --load 0.25 --for 1h --set steady=0s`, with `sleepers=15%` and `stalls=5%` for naps. Those with [`stand-ins=on`](../../docs/verify/lab.md#cold) have `--load 0.1`, and the last two `--load 1` for 4 or 5 minutes.
All kept the promises. A network that has never napped first [grows from seven copies to eleven](../decisions/repair.md#the-spread-with-naps), and misses both targets while it does.

| Peers, posts each | | Repair against bytes lost | Slowest return to five copies |
|---|---|--:|--:|
| Target | | 1.5, or 4 with naps | 60 s |
| 2,000, 40 (ee5700b) | departures | 1.02 | 23 s |
| 300, 375 | departures | 0.88 | 22 s |
| 500, 375 | naps, with stand-ins | 0.91 | 37 s |
| 300, 375 | naps, with stand-ins, three runs of 25 minutes | 0.69 to 1.16 | 20 to 28 s |
| 2,000, 40 | the first naps, stopped at 26 minutes | **4.69** | 37 s |
| 300, 375 | the first naps | 2.46 | 31 s |
| 300, 375 | the first naps, five runs of 16 to 25 minutes | 3.0 to **7.3** | 22 to **96 s** |
| 600, 375 | `churn=200%`: 0.80% partial | | 62 s |
| 600, 375 | `exodus=20%`: 0.15% partial | | 69 s |

With naps, about 2.3% of replicas are silent and not yet replaced on average. Peaks reach 4.5% on 2,000 peers and 10% on 300, against a target of 3%. [Threats](../../docs/operate/threats.md#figures) has the runs with up to 20% hostile peers.

## OR and many authors

These are in virtual time, at 46da67c. `storm --mode virtual --peers 600 --load 2 --for 90s --seed 7101 --set either=15% --set among=15% --set authors-alone=1%`
kept the promises. So did seed 7102 with `authors-alone=5%` and `followed=30`.

| Class | Seed 7101, 300 authors | Seed 7102, 30 authors |
|---|---|---|
| One word | 166 / 389 ms | 178 / 338 ms |
| People | 191 / **427 ms** | 200 / 374 ms |
| Either word | 178 / **413 ms** | 197 / 377 ms |
| Words among the authors | 164 / 382 ms | 181 / **490 ms** |
| The authors alone | **1,081 ms / ∞**: one of 34 lacked a due post, and said so | **342 / 618 ms** |

There, 300 authors are a tenth of everyone, so a word's home is enough. The next figures give them the share that they would have of two million members:
`go test ./internal/lab/hostile -run MeasureSearches -v -members 150`, with the storm's links and no faults. No answer was partial.
Each cell gives a first search, and then the median wait or mean bytes of five more, for which the reader remembers the authors' replicas.

| Search | Wait, ms | The reader sends, kB | All peers send, kB |
|---|--:|--:|--:|
| One word | 131, 130 | 5, 2 | 14, 11 |
| Two words with `OR` | 153, 144 | 6, 3 | 24, 22 |
| A word of 3,000 postings, among 300 authors | 133, 130 | 4, 4 | 6, 6 |
| A word of 30,000, among 300 | 470, 450 | 203, 141 | 266, 196 |
| Any search that reads all of that word, for comparison | 377, 382 | 38, 37 | 86, 84 |
| A word of 200,000, among 300 | **1,118, 981** | 487, 376 | 929, 584 |
| 300 authors alone | **987, 728** | 426, 337 | 993, 642 |
| 30 authors alone | 273, 243 | 39, 28 | 106, 65 |

So a search among 300 costs about as much as any other only with a rare word. Without one [it cannot](../decisions/many-authors.md#the-floor).

## One busy peer

Five `murmur node --max-upload 800kbit` processes on loopback hold 600 real posts. One is asked over HTTP, open loop, for words drawn from them,
and [refuses what it cannot answer](../../docs/build/api.md#a-busy-peer). The machine was busy with other work, at a load of about 45 on 32 cores (8e70e2b).

| Asked, a second | For | Whole answers a second | Refused | Peak memory |
|--:|--:|--:|--:|--:|
| 160 | 20 s | 160 | 0 | 19 MiB |
| 480 | 20 s | 174 | 62% | 51 MiB |
| 1,000 | 20 s | 168 | 83% | 51 MiB |

At ten a second straight after each row, every answer was whole. `go test ./internal/node/tests/load -run Sheds -v` does the like in virtual time, for a client whose own upload is short:
it gives 83 whole answers a second at best, and 82 at ten times that load.

## The cost of a search and of the storm

A calm, cold search costs **18.1 kB** and 38 packets at cb574db, against a target of 14 kB: 13.9 for reads, 3.8 for lookups and 0.4 for relays.
A smaller network has shorter pages ([the changes, and what is left](../measurements/cheaper-searches.md)).

    murmur-lab run calm --mode virtual --peers 600 --for 40s --posts posts.jsonl.gz --set cold=on --set idle=0s --set warmup=15s

## Against go-libp2p-kad-dht

Four-word searches among 1,000 peers on the same machine, before 9c0307c, one program after the other. Both have the storm's delays,
15% of peers away and 5% stalled. Murmur's links also lose 1% of packets. The rival is v0.43.1 over QUIC on an in-memory
network, tuned (resiliency 1, optimistic provide, 750 ms timeouts), and fetches unsigned provider records. Its harness is not in this repository.

    murmur-lab run calm --peers 1000 --for 90s --set words=4 --set nat=0% --set data=30 --set cold=on \
        --set sleepers=15% --set stalls=5% --set warmup=1m

| | Murmur | Rival | Ratio | Target |
|---|--:|--:|--:|---|
| Until the call returns | 156 / 308 ms | 1,502 / 1,998 ms | 6.5 at p99 | 5, met |
| Until the last entry arrives | the same | 271 / 702 ms | 2.3 at p99 | 2, met |
| Bytes a search | 10.3 kB | 636 kB | 62 | 20, met |
| CPU a search, upkeep aside | about 3.7 ms (646e281) | 213 ms | about 58 | 20, met |

With all upkeep and the lab counted in, Murmur's run took 29 ms of CPU a search.

## A peer process

On an otherwise idle 32-core machine with a disk, at 6507c76, with 375 posts a peer. The idle figures are older, and predate the upload budget.

    murmur-lab run calm --mode process --peers 200 --for 60s --seed S --posts posts.jsonl.gz --set idle=0s

| | Seeds 1, 2 and 3 | Target |
|---|--:|---|
| Private dirty memory, costliest process | **15.9**, 9.3, 10.4 MB | 12 MB, **missed** by one |
| CPU, costliest process | **42.9, 9.6, 10.8 ms/s** | 4 ms/s, **missed** ([why](../measurements/process.md#what-is-left)) |
| Idle upload of a storing peer | 6.5 to 6.6 kbit/s | 8 kbit/s, met |
| Idle upload of a client-only peer | 0.9 to 1.2 MB a day | 10 MB, met |

In seed 1 some peers were copying ranges during the traffic, though no fault struck. That run predates [a fix of the lab's relay](../decisions/cuts.md#the-run-under-load), which may be the cause. Full-size tables and sessions add 2.3 MB of heap, so a peer at full size probably passes 12 MB.
400 processes and the lab run on two cores. They use 0.9 of one, the costliest takes 5.0 ms/s, and searches take 135 / 389 ms.
Routing tables in these networks hold 100 or 200 peers, far fewer than at full size. [Operating](../../docs/operate/operating.md#peer-processes-on-one-machine-measured) has the waits on loopback.

## Faults

| Run | Result |
|---|---|
| `schedules --seeds 1-1000` | All keep every promise (cb8cebe). Any change of the code changes the runs, and [some have found rare bugs](../measurements/bugs-found-by-the-lab.md#found-by-fresh-seeds). |
| `schedules --seeds 8001-8300`, which no fix was tried on | All keep every promise (d01f956). |
| `schedules --cuts --seeds 1-300` | All keep every promise (8e5b76c). |
| `schedules --handovers --seeds 1-200` | All keep every promise (8e5b76c). |
| `run faults --peers 200 --load 20 --for 10m`, one process a peer | **Fails, and the lab calls the run starved** (9ac4a22, 30 idle cores and one disk). Once a fault has doubled it to 400 processes, they take all the processor time. Half of 24,598 posts were still pending at the audit, 40% of answers were flagged, and 63 of 201,411 took over 2 s. No answer was wrong without a flag. In virtual time the same faults [keep the promises](../bugs/load/backlog-outlasts-faults.md). |
| The same with `--peers 100 --for 5m`, on 20 cores (fb5e743) | Promises kept in 47,356 answers. All 6,436 posts were saved, 95% within 47 s. 17% of answers were flagged, and 1.7% lacked a due post, all under a flag. |
| A model-written checker apart from the lab's, on real processes: 12 runs with kills, pauses, cuts, moves, power loss and wrong clocks, three of them upgrades from e1afeaa under load (d01f956) | None of 17,474 saved posts was lost, and none of 110,508 answers was wrong without a flag. 23% were flagged. **Recovery within 60 s failed** in one run, where [two peers died for good and others restarted](../../docs/design/cuts.md#limits), and [outboxes](../bugs/load/rename-duties-pile-up.md) lasted longer in two. Sixteen replies were late: eleven on busy cores, and five [repeats](../bugs/writes/repeats-wait-in-turn.md). The checker is not in this repository. |
| `run hostile --peers 200 --seed 754 --slow 3` (5c098f4) | Promises kept in 33,514 answers, with searches of 129 / 322 ms. It misses one target: the median post is saved in 420 ms. |
| `run calm --peers 200 --load 5 --for 3m --set beyond=on` with bbolt files on four machines: a cut for 20 s, one machine's power lost, a one-way cut for 15 s | Promises kept in 16,452 answers; 16% flagged. |

[The known issues](../../docs/known-issues/README.md) list every open bug.


## The storm against the fifth release

The comparison of 4df89760 and 6efa7fe6 on 2,000 peers is in [what the cures cost](../measurements/what-the-cures-cost.md).

## Against go-libp2p-kad-dht, at ac004c7f

These are four-word searches among 1,000 peers, three times in turn on one machine. Both sides have the storm's delays, with 15% of peers away and 5% stalled. Murmur's links also lose 1% of packets.
The rival is v0.43.1 over QUIC on an in-memory network, tuned (resiliency 1, optimistic provide, 750 ms timeouts), and fetches unsigned provider records. Its harness is not in this repository.

    murmur-lab run calm --peers 1000 --seed 7201 --for 60s --posts posts.jsonl.gz --set words=4 --set nat=0% --set data=30 \
        --set cold=on --set disks=memory --set sleepers=15% --set stalls=5% --set idle=0s --set warmup=15s --set settle=5s

| | Murmur (ac004c7f), 4,453 searches | Rival, 400 searches | Ratio of medians | Target |
|---|--:|--:|--:|--:|
| Until the call returns, p50, ms | 123, 120, 121 | 1,506, 1,507, 1,507 | 12 | |
| The same, p99 | 300, 244, 256 | 2,073, 2,183, 2,196 | 8.5 | 5 |
| Until the last entry arrives, p50 | as above | 306, 305, 311 | 2.5 | |
| The same, p99 | as above | 748, 748, 655 | 2.9 | 2 |
| A search, kB | 27, 27, 27 | 649, 645, 646 | 24 | 20 |
| CPU a search, ms | at most 52, 39, 44 | 262, 247, 253 | **at least 5.7** | 20 |

Murmur's CPU includes all upkeep and the lab, and the rival's does not, so that target is not shown to be met. The lab called all three of Murmur's runs invalid, because their 5 s of recovery were starved. Their timed traffic was not.

## The slowest searches at full size

Each column pools two seeds, with suggestions. Every finished run kept the promises. The last is the peer of 73d8bf02. The `deep` row has one seed.

| | Must reach | 4df89760 | 73d8bf02 |
|---|--:|--:|--:|
| All searches, p50 / p99, ms | 150 / 380 | 144 / 663 | 152 / 670 |
| One word, p99 | 450 | 444 | 471 |
| Several words, p99 | 450 | 665 | 713 |
| The hot tag, p99 | 450 | 695 | 670 |
| The hot tag and a word, p99 | 450 | 1,082 | 1,150 |
| People, p99 | 450 | 723 | 727 |
| One round of lookups | 99% | 82% | 83% |
| Flagged | 0.3% | 0.66% | 0.81% |
| A search, kB | 50 | 75 | 76 |
| Whole through a million postings | 99% | 50 of 60 | not measured |
| Over 400 ms; of which for suggestions | | 4.0%; 1.2% | 5.0%; 2.0% |

[The journal](../measurements/causes-of-the-tail.md) has the causes.

## The storm at every size, at f43f7a9a

These runs had no suggestions. The two largest had the hashtag at its absolute rate. On 400,000 peers, 4 of 347,000 posts were still pending a minute after the traffic had ended.

| Peers | Roofline | Target | 2,000 | 20,000 | 100,000 | 400,000 |
|---|--:|--:|--:|--:|--:|--:|
| Promises | | kept | kept | kept | **silent gaps** | **silent gaps; 4 posts pending** |
| All searches but deep ones, ms | 96 / 219 | 140 / 300 | **144 / 312** | **141 / 347** | 134 / **563** | **145 / 578** |
| One word, p99 | | 400 | 335 | 331 | **421** | 391 |
| Several words, p99 | | 400 | 267 | 336 | **480** | **651** |
| The hot tag, p99 | | 400 | 306 | 329 | **642** | **466** |
| The hot tag and a word, p99 | | 400 | 385 | **458** | **571** | **892** |
| People, p99 | | 400 | 310 | 361 | **606** | **1,091** |
| The event's first 10 s, p99 | | 400 | 314 | 360 | **718** | **575** |
| Flagged `partial` | | 0.5% | 0.09% | 0.09% | 0.30% | 0.40% |
| Lacking a due post | | 0.1% | none | 0.001% | 0.05% | 0.09% |
| Lacking one with no flag | | none | none | none | **0.0005%** | **0.0004%** |
| Saved, p50 / p95, s | 0.29 at p50 | 0.4 / 2 | **0.58 / 3.3** | **0.61 / 2.5** | **0.77 / 5.5** | **0.79 / 4.8** |
| Age of the tag's newest result, p99, s | | 3 | 2.5 | 2.6 | **3.2** | **3.1** |
| A search, kB | 8.4 | 40 | **46** | **47** | **45** | **67** |
| A post, kB | 54 | 110 | **133** | **140** | **150** | **167** |
| Upkeep of a member, kbit/s | 9 | 20 | **28** | **32** | **43** | **46** |
| Busiest upload, kbit/s | | 1,000 | 881 | 922 | 972 | 980 |
| Fullest store against the mean | | 10 | 2.4 | 7.4 | **14** | **13.7** |
| Seed; machines of 8 cores; clock [slowed](../../docs/verify/lab-clock.md#a-slowed-clock) by | | | 9007; 1; 1.1 | 9007; 4; 4.0 | 9007; 32; 5.9 | 9006; 105; 8.1 |

These runs load 20 posts a peer. With the full 375, the run of 2,000 on four machines kept the promises, with searches of 149 / 317 ms and 47 kB.

## Faults before fences

| Run | Result |
|---|---|
| The storm on 2,000 peers with real files, on 20 machines in real time. During the event three were cut off for 25 s, two lost power, and two were destroyed. | **Neither of [two runs](../measurements/climbing-to-full-size.md#real-faults-on-20-machines) passed, or was valid.** No saved post was seen to be lost. In the first (7fcb1182) the slowest search took 1.5 s and 95% of posts were saved within 21 s, but nine stayed pending. In the second, two more machines were starved throughout, searches took up to 10 s, and 417 writes stayed pending. |
| A model-written checker apart from the lab's, on 10 to 25 processes: nine runs with kills, pauses, cuts, old disks, slow links and shared identities | None of 16,504 posts was lost, and none of 131,677 answers lacked one without a flag. A renamed person came on two pages. **Writes waited up to 75 s** after cuts had healed. Folders of all three releases opened whole, with pending writes and handed-over shards. The checker is not in this repository. |

## Machines that fail, in virtual time

These had 2,000 peers in 20 groups.

| Run | Result |
|---|---|
| `run machines --seed S --posts posts.jsonl.gz --set audit-posts=1000`: with seed 7301 (da2a5d8f), 7302 and 7303 (27f4fb82) | Two kept the promises. **On 7303, 49 writes did not resume,** where a run of neighbours had lost [five of nine voters](../../docs/known-issues/replica-sets.md). **8 to 17%** of answers were flagged, and 95% of posts were saved within **47 to 53 s**. |

## 4,000 peers before and after the work on the tail

These storms ran in turn on one idle machine of 32 cores, by [the same method](../../docs/verify/performance.md#on-4000-peers) as later ones.

| Seeds 52001 to 52003 | ebb0a337 | be480272 |
|---|--:|--:|
| Promises and audit | kept | kept |
| Timed searches that lack a post | none | none |
| Searches, p50, ms | 148, 151, 151 | **146, 150, 151** |
| Searches, p99, ms | 339, 344, 355 | **323, 323, 332** |
| The hot tag, p99, ms | 286, 287, 284 | 263, 267, 262 |
| Several words, p99, ms | 319, 311, 371 | 312, 297, 312 |
| Flagged, % | 0.44, 0.30, 0.40 | 0.30, 0.31, 0.27 |
| Saved, p50, ms | 460, 500, 479 | **459, 503, 472** |
| Saved, p95, s | 1.4, 4.3, 2.4 | 1.6, **3.6, 2.5** |
| A search, kB | 59, 59, 59 | **61, 55, 55** |
| A post, kB | 133, 139, 133 | **131, 136, 133** |
| Upkeep of a member, kbit/s | 34, 39, 38 | **32, 37, 36** |
| Processor time of the run, min | 41, 38, 38 | 39, 37, 38 |

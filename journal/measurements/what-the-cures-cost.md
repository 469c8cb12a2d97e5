# What the cures since 4df89760 cost

We ran the storm on the fifth release (4df89760) and on 6efa7fe6, in turn, on one idle AMD EPYC machine of 32 cores, with real sockets and three new seeds. These are all the runs.
**Each commit ran under its own lab,** so a difference may be the lab's as well as the peer's. We did not measure each cure by itself.

    scripts/build-lab lab.bin
    GOGC=200 GOMEMLIMIT=100GiB ./lab.bin run storm --peers 2000 --seed S --slow auto --lag 1.5ms --for 30s \
        --posts posts.jsonl.gz --set disks=memory --set data=20 --set warmup=20s --set settle=45s \
        --set audit-posts=100 --set audit-searches=10

Only the newer lab waits for suggestions, so it also had `--set suggestions=off`.
For lack of time the runs are smaller than [the last comparison's](#the-comparison-before-this-one): 2,000 peers and not 4,000, 30 s of traffic and not 45, 20 s of warm-up and not 30, and a tenth of the audit.

| Seeds 9771, 9772, 9773 | 4df89760 | 6efa7fe6 |
|---|--:|--:|
| Each of the five promises | kept, kept, kept | kept, kept, kept |
| Valid in every stage | yes, yes, yes | yes, yes, yes |
| Clock slowed by | 1.0, 1.0, 1.0 | 1.0, 1.0, 1.0 |
| Answers checked | 7,189; 7,290; 7,317 | 7,190; 7,290; 7,301 |
| Timed searches | 4,502; 4,674; 4,654 | 4,503; 4,672; 4,653 |
| Silent gaps | 0, 0, 0 | 0, 0, 0 |
| Flagged, and lacking a due post | 0, 0, 0 | 0, 0, 0 |
| Flagged | 8, 8, 13 | 6, 8, 19 |
| Flagged, % | 0.18, 0.17, 0.28 | 0.13, 0.17, 0.41 |
| All searches but deep ones, p50 / p99, ms | 137 / 300, 141 / 324, 136 / 304 | 150 / 324, 154 / 362, 149 / 333 |
| One word | 139 / 285, 143 / 319, 139 / 319 | 151 / 325, 155 / 351, 152 / 369 |
| Several words | 127 / 251, 132 / 286, 127 / 288 | 146 / 283, 152 / 326, 147 / 326 |
| The hot tag | 138 / 325, 144 / 276, 137 / 284 | 143 / 316, 147 / 328, 138 / 294 |
| The hot tag and a word | 138 / 441, 131 / 376, 130 / 316 | 154 / 431, 152 / 426, 148 / 325 |
| People | 149 / 335, 151 / 473, 148 / 295 | 163 / 426, 166 / 468, 160 / 355 |
| The event's first 10 s | 137 / 309, 139 / 292, 137 / 289 | 149 / 353, 152 / 351, 149 / 342 |
| The hot tag in those 10 s | 135 / 359, 138 / 336, 136 / 289 | 142 / 353, 145 / 352, 144 / 296 |
| A search, kB | 45.0, 46.0, 43.6 | 44.5, 48.8, 46.5 |
| Saved, p50, ms | 567, 560, 544 | 557, 572, 547 |
| Saved, p95, s | 2.68, 2.70, 1.66 | 2.96, 2.76, 1.60 |
| Saved, p99, s | 4.2, 4.9, 4.3 | 6.4, 5.1, 3.8 |
| The slowest timed post, s | 6.5, 6.6, 7.6 | 8.0, 9.1, 7.6 |
| A post, kB | 136, 143, 136 | 140, 141, 137 |
| Upkeep of a member, kbit/s | 33.7, 37.6, 33.7 | 33.3, 37.8, 33.1 |
| CPU of a peer, ms a second | 6.1, 6.3, 7.0 | 6.6, 7.4, 7.5 |
| Processor time of the run, min | 18.4, 18.1, 20.3 | 18.4, 20.8, 20.8 |
| Waits of all cores for the machine's host, s | 2, 4, 29 | 2, 57, 31 |

- **Searches are slower with every seed:** by 13 ms at the median, and by 24 to 38 ms at the p99. So the median now misses its target of 140 ms with all three. Several words lose most at the median (20 ms), and the hot tag least (1 to 5). We did not trace the cause.
- **Posts' medians, their bytes, upkeep and flags** show no steady change. A search's bytes rose by 6 to 7% with two seeds, and not with the third.
- **A peer's CPU** rose by 7 to 8% where the host was equally busy in both runs. The 18% of seed 9772 is not a fair pair.
- **Pending writes:** every timed post was saved, and no report named a write that stayed pending. We have no separate count of the outboxes at the end.
- **These runs cannot show what the cures gain.** The fifth release also kept every promise here. Silent gaps and stuck writes have needed more peers, or more hostile ones.

## The comparison before this one

The fourth release and 27f4fb82 ran in turn, each under its own lab, with `--for 45s --set warmup=30s --set audit-posts=1000 --set audit-searches=100`. [What the fixes cost](what-the-fixes-cost.md) discusses them.

| 4,000 peers, seeds 9101 to 9103 | 4fead28f | 27f4fb82 |
|---|--:|--:|
| Promises and audit | kept | kept |
| Searches, p50, ms | 137, 134, 137 | 140, 136, 139 |
| Searches, p99, ms | 321, 330, 346 | 332, 433, 399 |
| Flagged, % | 0.18, 0.15, 0.17 | 0.27, 0.46, 0.75 |
| Saved, p95, s | 1.7, 3.3, 2.5 | 1.6, 3.3, 2.8 |
| A search, kB | 45, 44, 44 | 46, 44, 45 |
| A post, kB | 134, 139, 135 | 140, 146, 143 |
| Upkeep of a member, kbit/s | 31, 31, 35 | 33, 34, 38 |
| Processor time of the run, min | 39, 36, 37 | 48, 48, 48 |

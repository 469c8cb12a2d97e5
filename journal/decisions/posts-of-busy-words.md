# Why the posts of busy words fell behind

**Problem.** On 400,000 peers 6.3% of posts were pending at the stop, and on 100,000 the p95 was 4.4 s against a target of 2. In [the benchmark of the tail](../../docs/verify/tail.md) up to 5.5% were never seen saved.

There are two causes. **A set loses its quorum for 2 to 15 s,** which no writer can shorten. **Its backlog then outlasted that,** because readers left the replicas too little upload to acknowledge it. Only the second is cured.

All figures are in virtual time. There are three forms:

| Form | What it is |
|---|---|
| C | `murmur-lab run tail-common --set peers=1000 --set first-rank=17 --set long-list=70000 --seed S` |
| S | `murmur-lab run storm --mode virtual --peers 400 --load 3 --for 40s --set data=12 --set warmup=20s --set lead-in=5s --set settle=30s --seed S` |
| The trial | `TestHoldersThatAreSwampedWithReadsSaveALanesPosts` with 40 members and 500 writers for 22 s, and three replicas frozen. In *a* they overlap for 3 s, and in *b* for 7. In *c* two stay away and the third stalls for 5 s. It takes 20 s of one core. |

## The loop

1. Stalls, naps or a liar leave a set with three good replicas, or fewer.
2. Its writers fail their rounds, and ask all five again. A lane gathers 40 to 60 more of them each second.
3. Readers keep the other shares hungry, so Storing gets about 13 kB a second, or 175 acknowledgements. Ranks begin to withhold those after a burst of 5 kB.
4. Each one that is withheld costs its writer 2.5 s, and comes back as five requests.

[A replica that woke](../bugs/load/waking-replica-ignores-writers.md) and [a flooder](../bugs/load/unknown-signers-mute-a-replica.md) each took one more replica out of that quorum.

## What was chosen

- **Acknowledgements have a second share,** Acking, with twice the weight of Storing and a burst of 40 kB. It pays only for a record that is stored or redirected under a lease, and only while some share for readers is short. So junk cannot use it, and leases keep Copying.
- **A lane is for 60 posts a second, and shortage adds none.** It was 40, and 20 under shortage. Every lane gets every read, so that rule doubled the reads of the very words that had too many.
  [The same cut had collapsed before](lanes-that-last.md#upload), when lanes could not acknowledge their posts.

**A slip.** A home opens sixteen lanes at once when it has seen what four take in 3 s. That rose from 480 posts to 720, and it remembers 512, so it never did. The flare's test runs with small shards, and passed. A full memory now counts too, and the runs below lack that.

## The result

C on two seeds that guided nothing, before (580a05fb) and after (66fe3f71). A third pair was stopped for want of processors. All kept the promises that a run without an audit checks.

| | Seed 11, before | after | Seed 13, before | after |
|---|--:|--:|--:|--:|
| Posts, p95 / p99, s | 1.7 / 4.8 | 1.2 / 3.2 | 1.1 / 2.6 | 1.1 / 3.8 |
| Over 2 s, % | 4.4 | 1.8 | 1.3 | 2.2 |
| Not saved at the end, of 5,200 | 1 | 2 | 0 | 0 |
| Weighted searches, p90 / p99, ms | 198 / 333 | 205 / 299 | 204 / 322 | 206 / 324 |
| Over 400 ms, % | 0.5 | 0.1 | 0.3 | 0.2 |
| With one round, % | 84 | 91 | 89 | 91 |
| kB: several words | 171 | 134 | 167 | 137 |
| kB: one word | 33 | **60** | 33 | **62** |
| kB: all | 74 | **81** | 71 | **83** |

Neither seed fell into the loop before, so this shows the cost better than the gain. Seed 13's posts got worse, which one stuck lane of the fewer can do.
**A search for one word is charged nearly twice the bytes,** though the run's mean for all searches moved only from 30.6 to 30.5 kB, and from 29.3 to 30.6. We did not trace that.
Nothing ran at full size, nor the `crowd` that [first called for doubling](../bugs/load/hot-tag-collapses.md).

## Each change

The trial's mean wait for a post, in seconds. Each cell is one run, and the seeds also guided the work. Compare only within a table.

| 50 posts a second, seed 1 | a | b | c | Pages served in c |
|---|--:|--:|--:|--:|
| Before, with a trial of dropping the requests that a freeze has held | 1.23 | 3.13 | 2.61 | 1,831 |
| Ranks count only near the end of the overdraft, and Storing weighs 54 | 1.05 | 2.50 | 1.72 | 1,951 |
| And a waking replica waits for its lease | 0.84 | 2.28 | 1.36 | 1,951 |

| 55 posts a second, seed 3 | a | b | c | Pages served in c |
|---|--:|--:|--:|--:|
| Before | 1.36 | 3.39 | 2.98 | 2,265 |
| Ranks near the end of the overdraft, and the wait | 1.18 | 2.74 | 1.74 | 2,320 |
| And Copying lends while it is not short | 1.45 | 2.46 | 1.51 | 2,383 |
| Acking at any time, and the wait | 0.80 | 2.14 | 1.61 | 2,484 |
| **Acking while readers are short, and the wait** | 0.80 | 2.27 | 1.89 | 2,423 |

At a lane's rate readers lose nothing, since there are fewer retries. At 100 posts a second a weight of 54 halved the wait, from 6.5 to 3.1 s in *c*, and cost 31% of the pages.

## What failed

| Option | Why not |
|---|---|
| Copying pays for any acknowledgement that Storing cannot | It gained as much as a weight of 54. But a share refuses large answers first, so a stream of acknowledgements would starve the pulls that leases wait for. |
| Copying lends only while it is not short | That is safe, but it is short just then. At 100 posts a second the wait in *b* fell only from 5.0 to 4.8 s, where a weight of 54 gave 2.8. |
| A weight of 54 for all of Storing | A flood of writes left a neighbour's repair 4 of the 7 copies that its test demands, and polls waited on a thin link. |
| Ranks that count only near the end of Storing's overdraft | Excuses and refusals got that room too. With it and the second share, the range of `TestAFloodOfStrayProfilesLeavesTheirRangeSaving` had leases for 7, 4, 8 and 10 s of 10. It has 10 on all four seeds without. |
| A retry leaves alone the short replicas that have acknowledged, until another answers | With three replicas gone it served 4% more pages, and no post was quicker. A round that hears nobody asks the standbys, so much of the load only moved there. |

**Wrong guess.** On C's seed 1 a weight of 54 left no post unsaved, the overdraft alone 259, and Acking 1,065, where there had been 536. We first read that as the designs' merits.
But three neighbours stall there within seconds. In the last three runs their set then had no quorum for 12 to 16 s, and in the first it never stuck. One run of C says little about posts.

## No detour to the home

A post whose lane has no quorum after 0.9 s could be left with the home, which readers read too and which drains it later. In a trial that took C's posts over 2 s from 5.8 to 2.0%. Nothing else helps a lane that is stuck for 15 s.
We did not make it safe in the time that there was. By reading, it needs these:

- **A bound at the home.** If all lanes are slow, a term's 1,500 posts a second would come to five replicas, and cost them the leases on which every reader of the term depends. The home's own rate is under half of one lane's.
- **Outlines.** One new post in the home moves `Vacant` to the present, so the queries that skipped the home read it again. Among 32 lanes one is often stuck. No small form has the crowd to show that.
- **The count of heat.** The home would take one lane's posts for the term's rate.
- **Deletes.** A tombstone goes to the lane, so it waits as before, and its post lies in the home until the drain. That state exists today, but only in a flare's first minutes.

It could reach only the five or so of a post's 19 shards that are lanes.

## Why the small storm misses 2 s

S has no lanes, and its p95 was 3.3 and 6.6 s on seeds 1 and 2. Storing had no room for 10 of seed 1's 56,000 answers, so upload is not the cause. We read the slowest rounds of both:

- **Three of five are silent or lie.** A post needs about 20 sets at once, so a set need only be stuck 0.5% of the time for a tenth of the posts to wait.
- **After an eviction, contacts lag.** Three replicas of the new set acknowledged for 5 s before their answers counted, since no contact yet named the stand-in among the five. On the word of the other two alone, two liars could bring in an accomplice.
- **A liar that says it is short** is spared the [delivery by a fellow](../measurements/posts-at-full-size.md#a-fellow-delivers).
- A waking replica, which is cured.

So the target needs quicker evictions, quicker news of them, or a rule other than three of five.

## Left

- `TestABusyRangeGoesOnSavingAfterThreeNaps` failed in 1 of 5 runs before these changes, in 2 of 15 with Acking at any time, and in 2 of 16 as it is. Its replicas have a quarter of the usual upload.
  Acking at any time failed seed 1, which led to the rule that readers must be short. That passes seed 1 and failed seed 2, so it is no cure. Traces show three things:
  - Answers to polls take up to 11 of a replica's 25 kB a second, since each lists every new post. So stand-ins copy slowly, and leases come and go.
  - The sleepers take that for a halted range and join, far behind. In the one total stop that we traced, all three had joined, and at most one holder had a lease for the next 20 s. In eight runs in which none joined, the range went on.
  - With leases, marks bring the writers' pace down to about five rounds a second. So about 800 posts are pending at the end however many were before, and a run that was less behind saves fewer.

  The next thing to try is that a sleeper stays out while three replicas answer it and have no set open, since its return gives them nothing then. That was not built. [Two other fixes](../bugs/load/sleepers-stop-a-busy-range.md) have cured it since.
- [A flood under a real name](../bugs/load/stray-profiles-stop-a-range.md#what-is-left) still stops its range. Nothing was tried.

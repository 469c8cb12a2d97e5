# Why the median post still waited

## The problem

The median post of the storm took over 500 ms, where its three round trips need about 350. We logged every round of every write, with the time of each route and answer.

    murmur-lab run storm --mode virtual --peers 700 --load 4 --for 25s --seed S --posts FILE \
      --set data=2 --set warmup=8s --set lead-in=1s --set audit=off

These runs made a tenth of the searches. The gate took 167 ms, the author's shard 99, and the slowest term 209.

| What the log showed | Cause | Change |
|---|---|---|
| 51 of 141 members took their link of 5 Mbit/s for less than 0.8, and no client did. | A pause or a lossy moment cuts [the window](pacing-by-the-link.md) to the rate at which bytes were answered. An idle member sends next to none, so that was as little as 32 kbit/s, and only its next post could raise it. | A cut already made the member [measure its link](measuring-the-uplink.md). The window now takes that result too. |
| Most posts of over 23 terms began their lookups only after the author's shard. | Their bytes were over 0.6 s of the budget, so they were meant for [a carrier](carriers.md), though the burst had room for them. | A post that fits the burst takes no carrier. The burst for a peer's own writes is 0.65 s of the budget, not 0.35. |
| Half of all posts waited for a route after their author's shard was done. | A fifth of the contacts are silent, and a post waits for the slowest of twenty lookups. | A writer's second hedge asks one contact more. |
| Fourth and fifth writes left in any order. | | Every fourth goes before any fifth. |

## Together

| Seeds 2, 3 and 4 | Saved, p50, ms | p95, s | kB a post | Searches, p99, ms |
|---|--:|--:|--:|--:|
| Before | 517, 484, 546 | 1.5, 2.5, ∞ | 127, 133, 135 | 490, 292, 290 |
| After | 494, 479, 520 | 1.4, 2.7, ∞ | 125, 131, 134 | 537, 298, 310 |
| With a burst of 1 s, seed 2 | 484 | 1.6 | 126 | 466 |

So the median gains about 20 ms, and the p95 nothing. Each p99 rests on some five searches. On seed 4, four replicas of "a" were away as the run ended.
The burst of 1 s is more than two windows of a new link, which then bind first, so we kept 0.65.

We did not time the four changes apart.

## Wrong guesses, and what stays

- **Posts that were "never saved" in the benchmark of the slowest searches.** Its runs have no audit, and end 2 s after their traffic. One that showed 34 had none with the audit on, and its slowest took 13 s.
- **A post that was never findable** had probably outlasted its probe, which gives up after 12 s. The eight slowest posts of that run all waited at a gate.
- **Those waits are the rate's price.** A gate that has lost three replicas grants nothing until one returns or the period ends. To the other two, three naps look like a cut behind which all of an author's slots were granted.
  A slot lent from the next period would let an author have three periods' slots within one, so we left it.
- **The p95** is still set by shards with three replicas that are stalled, asleep or changing their set.
- **Processor time.** The profile of 100,000 peers is flat: cryptography and the garbage collector take about a sixth each, and no function of ours over 1.2% by itself.
  A build with profile-guided optimization took 269 s for one storm, and a plain one 250 s beside it.

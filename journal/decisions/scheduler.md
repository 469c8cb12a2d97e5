# One scheduler for the upload

**Problem.** Overload had no owner. One token bucket was compared with 18 levels in five packages, with about 20 further buckets beside it. [Each had fixed a run](overload.md).
Nobody could say what a peer would send when two of them disagreed, and every new kind of traffic needed a level of its own.

**The limit.** Nothing here can make bytes. In the storm on 300 peers the mean storing peer needs about 500 of its 800 kbit/s at ten times the true rates, and the busiest
tenth need more than all of it. At 25 times, searches alone need about 60% of the mean budget. So the most that a scheduler can do is waste nothing, and the measure of waste is
the bytes that a search takes under load: 12 kB when nothing is resent.

Every figure is one run in virtual time, stopped when its traffic ends:

    murmur-lab run storm --mode virtual --peers 300 --seed 1 --load L --for 60s --posts posts.jsonl.gz --set data=60 --set warmup=25s

At 25 times the traffic lasts 30 s. The first rows ran on the code of bd3a942 and the later ones on newer code, so each group has its own baseline.

| Design, each adding to the last | 10x: flagged of 13,800; search p99 | 10x: posts pending after 40 s | 25x: flagged of 17,000 | 25x: kB a search |
|---|---|--:|--:|--:|
| The ladder (bd3a942) | 87; 461 ms | 282 | 1,279 | 13.1 |
| Fair queues, 11 shares | 72; 489 ms | 367 | 45% | 14.2 |
| A share for relayed pages; small answers pass large ones (ebf5291) | 404; ∞ | 817 | 6,909 | 14.8 |
| The same, and writers yield to searches | 384; ∞ | 884 | 5,964 | 15.0 |
| No queue for answers (62d9e6d), writers yield | 257 without the yield; 1,250 ms | 774 | 5,811 | 12.9 |
| The ladder, newer code | 84 to 94; 474 to 483 ms | 261 to 288 | 634 | 12.5 |
| No queue; references belong to no crowd; relays may overdraw | 18; 451 ms | 714 | 1,137 | 12.9 |
| A second flag, for "no spare upload" (ee6706d) | 190; 487 ms | 673 | 1,234 | 12.8 |
| **One early flag, from a reserve (9eee872)** | **45; 444 ms** | **289** | **645** | **12.4** |

The weights also changed between rows, so no row is the gain of one change alone, except the fourth and the last.

## Why queues lost

The textbook answer is fair queueing with shedding by time in the queue, and it was built first. It kept every share to within 5% of its weight, and it collapsed.
A count by share showed why: requests took 57 MB in 10 s, and the pages that they asked for 40 MB. A round trip is 85 ms, and a reader resends and hedges after about 150.
An answer that waits 120 ms therefore draws a second request to the same peer and a third to another, which is as busy. Refusals waited too, for 200 ms, so they came after the
hedge that they should have prompted. Shorter patience is no cure: one page takes 150 ms at a busy peer's share, so a queue that is short enough holds nothing.

So an answer now goes at once or never. What the queue gave was fairness, and that is kept as a price: an answer needs credit for twice its size plus what its sender has lately had.

## Why the flag had to come early

With isolated shares it seemed natural to flag an answer only when its own share is short. Searches then did better than ever at ten times the rates (18 flagged answers), because
nobody told readers to save bytes: a search took 20 kB instead of 17. The writes paid for that. Their backlog grew without end, and its retries took more still.
The ladder's flag, at 40% of one bucket, had been doing two jobs that we had not seen: it made readers thrifty before anything was refused, and it moved lookups away from every busy peer.

Flagging an empty pool does both, but then a backlog of posts flags its own peer, and [writers slow each other](slow-disks.md#the-whole-run). Hence the reserve, which only work that cannot wait may spend.

## Wrong guesses

- **That shares make yielding needless.** They cap what writers take from each peer, but a writer behind NAT has its whole uplink for retries. At 25 times, writers' lookups took
  190 kbit/s of every peer. A window of rounds that shrank with the strain cut that to 50, and a rate, as before, to 20.
- **That a crowd's references should count against it.** A reference costs little more than a refusal, and without it the one page that did arrive counts for nothing.
- **That a check before the work needs no size.** It let through requests whose acknowledgement was then refused, after the sync. A fifth of a swamped replica's upload went on those refusals.
- **That requests for repair are upkeep.** A frozen peer's piled up in the part of the ceiling that is kept for leases, and it was silent for 10 s after waking.
- **That a deep search's bytes could be forgiven.** A peer that was asked for 480 searches a second spent its ceiling in 2 s and then sent nothing for 5. They are now borrowed.

## What it gains, and costs

It is a tie in speed, with half the flagged answers at ten times the rates. At 25 times as many answers are whole, but more of the flagged ones lack a post: 329 against 70.
The gain is that one table and one rule replace the ladders in four packages, and that they can be tested without a network.

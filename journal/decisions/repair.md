# What repair sends, and in what order

**Problem.** Two measurements showed it. Departures alone cost 1.89 times the bytes lost (2,000 peers, 30 minutes), against a goal of 1.5. And
after a power cut at twenty times the true rates, ranges stayed without a lease for minutes: all repair waited for half of the upload budget, which writes never left.

## Bytes

A join costs as much as a departure and loses nothing, so sending every copy exactly once gives a ratio near 2. The rest had to come from elsewhere.

| Change | Effect |
|---|---|
| Leave out the id and the digest of terms, and deflate the texts of a page together | 95 MB of entries took 66 MB (measured). Signatures, keys and salts are kept out of the compressor. |
| Name each shard once in a page | A copy, packets included, went from 75% to 68% of its size in the store (measured). |
| [Fill the standbys late](standbys.md) | A third fewer bytes with naps for the second, and three fifths fewer in the storm for the first (measured). |
| Stop a copy whose stretch has left the window | When all sleepers woke at once, such copies fell from 33 MB to under 1 (measured). |
| Keep the log for 6 minutes, not 90 s | A sleeper pays 8 bytes a neighbour for each missed entry, not about 1,100 to find it (estimate). |
| [Short salted hashes](summaries.md#short-hashes-under-a-salt) | 40 to 60% fewer bytes a comparison (measured). |
| Drop lapsed claims everywhere at once | They went at each peer's own sweep, so any two peers differed by about 17 a stretch (estimate). |

With naps and stalls on 200 peers, 97% of the bytes are now first copies, and comparisons and backlogs share the rest. Duplicates are under 1% of what is copied.

At ten times the true rates, 32 of 42 MB counted as repair were records on their way from full shards to their children. Writes cause that and losses do
not, so it now counts as publishing. This corrects the books and saves nothing.

Sending a post once for all of its terms in a range was not built. It would help only networks so small that one range holds several of a post's terms.

## Order

| Option | Verdict |
|---|---|
| All repair last in line | The first design. After `power-all` on 200 peers at `--load 20`, 2,750 writes never resumed. |
| Send urgent copies as writes | Not built. It would hide repair in the figures, and each sender gets only an eighth of a scarce budget. |
| Send them as heartbeats, which always go | Not built. A neighbour over its share would have its real heartbeats refused. |
| An assured share, with three urgencies sorted by the peer that serves | Chosen. The same fault on the same network kept every promise, with writes saved in 7.4 s at p95. Publishing became cheaper in between, too. |

Differences go before first copies. They are kilobytes, and a returning peer that has caught up makes the megabytes needless. For the same
reason a peer with a history rejoins at once where replicas are stuck. When it waited for a lease from survivors that had none, 105 of 198 peers were members
100 s after half of them had returned. Now 196 are after 15 s.

A split used to last for as long as anything was left to compare, and under load something always was. It now waits only for spans from before two peers were in touch.

## Gossip that feeds itself

One storm once showed three neighbours in an endless exchange of membership messages. It did not recur, and its cause is not known. Reading the code gave one
candidate: a poll from a silent partner prompts a poll in return, so two peers that cannot read each other's replies never pause. Polls, pushes and merges
are now each bounded for each peer, whatever prompts them.

## Sleepers behind NAT

In an hour with naps on 600 peers, 3 of 65 losses seemed not to be made good for 4 to 9 minutes. A peer behind NAT had become a member nearby. Packets held
up by a nap had opened its NAT to peers that it no longer remembered sending to. Counting knocks only during their own test was not enough. A destination is now
noted again once its datagram has left. Among 900 peers behind NAT, 40% of them asleep, two became members in 12 minutes without that, and none with it. In an hour with
naps on 1,000 peers, the slowest of 91 losses then took 37 s.

## The slowest returns to five

One departure among 600 peers with full stores took 172 s. Its history shows four survivors sending at their whole budget throughout, about 55 MB in all. Two neighbours were already away, and a third
fell asleep 35 s in, so one stand-in after another needed a first copy. A dump of every range that was short for over 25 s, in other runs, gave three causes.

| Cause | Remedy |
|---|---|
| Standbys were never filled among nappers | [Vacancies add up](standbys.md#naps-that-keep-coming). |
| One page a round trip: a stand-in on a slow link got 430 entries a second from four idle suppliers | Two streams from each. Time spent on first copies fell by a tenth, in two runs. |
| The last piece held several full shards, and came from one supplier for 30 s | Idle suppliers take over lots of it. One run gained a further quarter; the other, whose suppliers were at their budgets, nothing. |

Two stand-ins that start from opposite ends of a range, so as to supply each other, gained nothing. The same departure now takes under 20 s.
In eight pairs of storms on 600 peers, in virtual time, the search p99 averaged 424 ms before and 423 after. Four of the pairs were cut short.

## Silent replicas

The goal is under 3% at any time. The mean meets it and the peaks do not. Every place in every set was classed once a second, on 600 peers with full stores and seed 2, for 34 minutes:

| A place is not served because its peer | Mean | Floor |
|---|--:|---|
| is asleep or gone, and not yet evicted | 1.24% | About 1.1%. Eviction takes 11 to 12 s, and must outlast a stall of 10 s. |
| is stalled for longer than its lease | 0.92% | The same, since a stall must replace nobody. |
| is waiting for a quorum or a poll | 0.16% | A round trip after each stall and each change. |
| is making a first copy | 0.13% | None. It was 0.32% before the changes above, in a run with other departures. |
| other | 0.09% | |

So no design that sits out a stall of 10 s gets under about 2.0%. The rest is chance: of 425 members that are awake, 10 are silent on average, and a count of 10 varies by 3. At that floor
the peak of an hour would still be about 3.7% on 2,000 peers (an estimate). The next table is from before the changes, with small stores.

| With naps and stalls | Mean | Deviation | That of a Poisson count | Most | Seconds at 3% or more |
|---|--:|--:|--:|--:|--:|
| 1,000 peers, an hour | 2.39% | 0.71 | 0.75 | 5.7% | 19% |
| the same, stalled ones aside | 1.51% | 0.56 | 0.60 | 3.7% | 0.9% |
| 2,000 peers, 36 minutes | 2.37% | 0.51 | 0.53 | 4.3% | 11% |
| the same, stalled ones aside | 1.51% | 0.39 | 0.42 | 2.9% | none |

The deviation falls with the square root of the size, so the peak of an hour should pass under 3% at about 25,000 peers (an estimate). Peaks
of 15 to 20% come with a warm-up of 10 s, into which the lab packs the start of every nap that is under way.

## Hours of churn

    murmur-lab run churn --mode virtual --peers N --for 1h --load 0.25 --seed S --posts FILE --set steady=0s --set data=D
    # with naps and stalls: --set sleepers=15% --set stalls=5% --set warmup=5m

Every run kept the promises, and no answer lacked a post. Those that were stopped early had no audit. The runs on 2,000 peers are of ee5700b, with seed 1, and the last has seed 7; the others have seed 2.
Only the last three have [the changes above](#the-slowest-returns-to-five).

| Peers | Posts a peer | Naps | Minutes | Departures | Repair against lost | Slowest return to five | Silent replicas, mean / most | `partial` |
|--:|--:|---|--:|--:|--:|--:|--:|--:|
| 2,000 | 40 | no | 60 | 431 | 1.02 | 23 s | 0.06 / 0.4% | 1 of 137,489 |
| 600 | 375 | no | 60 | 126 | 0.86 | 33 s | 0.07 / 0.9% | none of 41,314 |
| 2,000 | 40 | yes | 51 | 372 | 2.27 | 39 s | 2.3 / 4.5% | 0.09% |
| 500 | 60 | yes | 60 | 100 | 1.87 | 29 s | 2.3 / 7.2% | 0.23% |
| 600 | 375 | yes | 31 | 71 | 1.59 | **172 s** | 2.8 / 6.5% | 0.18% |
| 300 | 375 | no | 60 | 69 | 0.88 | 22 s | 0.07 / 1.7% | none |
| 600 | 375 | yes | 34 | 78 | 2.40 | 43 s | 2.5 / 6.1% | 0.15% |
| 300 | 375 | yes | 60 | 61 | 2.46 | 31 s | 2.2 / 7.4% | 0.02% |

With full stores and naps the 60 s is now usually met, but [two of five shorter runs](standbys.md#naps-that-keep-coming) missed it. A larger network has more losses, and so more chances to.
The hour with naps on 2,000 peers needs over 8 GB, and slowed to half its speed against a `GOMEMLIMIT` of that.

Faster churn, on 600 peers with full stores at the true rates, also kept the promises:

| Setting | `partial` | Search p99 | Saved p95 / p99.9 | Slowest return to five | Where it breaks |
|---|--:|--:|--:|--:|---|
| `churn=200%`, 5 minutes | 0.80% | 295 ms | 647 ms / 33 s | 62 s | Three of one set left within seconds. Three ranges took no writes for about 30 s, and stay in doubt for a day. |
| `exodus=20%`, 4 minutes | 0.15% | 295 ms | 628 ms / 25 s | 69 s | The return to five copies. |

## The spread with naps

Runs of 25 minutes sent 2.2 to 7.3 times the bytes lost, and took up to 96 s to get five copies back. Nothing was tuned, because the cause is the state in which those runs start.
They begin with seven copies of each posting, and a network that naps holds about eleven. Making the other four is a cost of the first naps, and has nothing to do with departures. It was
divided by the stores of the ten or so peers that happened to leave, hence the spread. The slow returns are first copies on demand, in the same spell.

`--set stand-ins=on` starts with the copies that an hour of naps leaves, as the storm does. The naps and departures of a seed stay the same. These runs have 300 peers, and `--load 0.1` with stand-ins.

| Seed | Start | Repair, kbit/s a peer | Against lost | Slowest return to five |
|--:|---|--:|--:|--:|
| 9 | seven copies | 29.5 | 6.34 | 83 s |
| 9 | stand-ins | 7.6 | 1.16 | 20 s |
| 8 | seven copies ([an earlier run](standbys.md#naps-that-keep-coming), cut short) | | 3.6 | 96 s |
| 8 | stand-ins | 8.6 | 0.69 | 27 s |
| 44 | stand-ins | 5.1 | 0.70 | 28 s |

A fuller store also makes each loss count for more: 370 MB against 260 for seed 9. The bytes sent fell by three quarters all the same. A whole hour on 500 peers with stand-ins, at seed 21, sent 0.91 times the
bytes lost and took 37 s at most. That hour has not been run on 2,000 peers. A real network that has never napped still pays for the four copies once.

## Weak points

- Runs of a few minutes see a handful of joins and departures, so their ratio is mostly luck. One on 100 peers missed 1.5 because a joiner took 19.7 MB, for 14.0 MB sent, and the one peer that left held 9.3 MB. With no waste at all, `churn --strict` should fail so in 2% of seeds on 200 peers and 9% on 1,000 (an estimate).
  They also start with no stand-in holding a copy, and end before any standby is refilled.
- When a fifth of the peers leave within a minute, a few neighbourhoods must copy tens of megabytes from three or four survivors. That can take over two minutes at their budget.
- A replica that answers polls and supplies nothing is never evicted, and [cannot be caught lying](replica-sets.md#one-liar-and-two-naps). Two naps beside it can leave a range `partial` until one sleeper wakes.

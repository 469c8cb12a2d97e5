# Recovering from a deep queue, and shedding searches together

**Problem.** [The pace of writes](congestion.md) left two overloads that did not end.

- After the loss and return of half of them, 54 processes on two cores had 2 to 10 members storing and flagged every answer, for as long as the run lasted.
- Twelve peers at three times their searches answered a tenth of their best when short of processor time. Short of upload they answered **none,** which nobody had tried: each had 20 searches a second, too few for [its turnstile](shedding.md).

Runs of processes are single ones, on a shared machine whose speed varied by over half. Fifty-four processes often filled their two cores with no fault. The twelve peers ran in virtual time.

## Why the network stayed down

Each process printed its calls, resends and round trips every 5 s. Round trips stood at 1.3 to 2.6 s, and in one run at 9 s, while most peers saw no congestion.

| Cause | Cure |
|---|---|
| A restarted peer took the queue for its base. | The base is at most 150 ms in the first minute, and 400 ms ever. |
| When three peers showed a jump of the round trip, the median started anew, and was passed on only after 32 more samples. No 32 came. | Every sample is passed on. |
| The sign faded while no answer came in time, which is when the queue is longest. | Delay no longer fades. |
| Newcomers and clients measure no delay. | A member above level 2 marks its answers. |
| A level of 15 counted as 3, so writers took half a minute to stop. | 0.3 of the whole rise counts at once. |
| A failing search made 77 packets, against 8, in hops, hedges and resends. | Searches are shed, and a lookup asks at most two more. |

While those were built, the 54 processes had their leases again 30 to 55 s after the return, in three runs. Their backlog did not drain, since the cores were full without it.
The final code ran when the machine was busiest, and round trips were 600 to 700 ms before the fault. Then 54 had their leases after 65 s and still flagged 20 to 75% of answers, and **62 did not recover in 80 s.** Neither has run on idle cores.

The full run of faults, with 25 processes on two cores that double to 48, then showed two more. That is twice the processes a core of the run of 200.

| Cause | Share of all processor time | Cure |
|---|--:|---|
| **Renewing a lease judged each set anew for each report,** and after a mass failure every report lists dozens. A stuck range did that up to 40 times a second. So being stuck took the time that was needed to get unstuck. | 33%, and 42% with the rest of the step | Each set is judged once for a group. Steps are a quarter of a round trip apart, up to 250 ms and not 25. |
| Newcomers' first copies, with a signature for each record | 25% | A member above level 1 refuses copies that no set waits for. |

| `run faults --peers 25 --load 20 --for 10m --seed 2` | Without those cures | With them |
|---|--:|--:|
| Flagged, 40 to 50 s after all lost power | 98% | 1% |
| Flagged, in the whole run | 39% | 23% |
| Writes that never resumed | Many; it was stopped in the audit | None |
| Verdict | | **Starved,** with 24 late answers and three posts out of the audit's reach |

The two cures were not measured apart. In that run copies were refused only above level 2, and kept writers at their least pace. Level 1 is a guess from that, and has not had the same run.

## Shedding searches

Twelve peers that take 6 ms for a packet answer about 120 searches a second. They were asked for 300 to 360, and the figure is the mean of whole answers over a minute, after the first 10 s.

| Option | Whole a second |
|---|--:|
| Shed a share that grows with the delay, with no memory | 44 |
| A rate that halves 6, 3 or 1.5 times with each level of the delay's mean | 73, 90, 100 |
| A rate that falls with the square of a mean over 16, 32 or 64 s | 84, 99 to 104, 111 |
| **The same over 48 s, with the mean bounded at 5** | **101, 111** |

The first swung between an idle network and a swamped one every 8 s: the median lags by seconds, and once answers are late, hedges multiply the load. A longer mean is steadier, and sheds for longer after the load has ended.

With 100 kbit/s each they answer 70 a second, and were asked for 210 to 240. Here the queue is the searcher's own.

| Sign | Whole a second |
|---|--:|
| None, or the searches' debt to the budget | 0 |
| Marks, into the same rate | 32 to 51 |
| The wait for the peer's own upload, into the same rate | 79, but a gateway with 500 a second fell from 43 to 23 |
| **That wait, with a bound of a third of a second** | **76** |

Marks say that a peer is short and not by how much, so they set one arbitrary rate. A peer's own queue shows at once, and needs no mean.

Either rule holds only for a minute after a search has run out of time. So a link that is merely slow sheds nothing, which was the reason not to build this before.

## The pace, again

Counting a deep queue at once also deepened the lull after a short flood. Posts saved a second in the first minute at three times the capacity of 7, on two or more seeds:

| Delay enters the mean up to level | Part that counts at once | Saved |
|--:|--:|--:|
| 3 | 0.5 | 5.7 to 6.3 |
| 3 | 0.3 | 5.6, 5.8 |
| 2 | 0.5 | 5.6, 6.2 |
| Its root | 0.5 | 5.3 to 6.8 |
| **2** | **0.3** | **6.5, 6.7** |

The same two figures for marks took the test of slow disks down to 4 a second, of their 6, so marks keep theirs.

## Two hundred processes

`run faults --peers 200 --load 20 --for 70s` with `double,power-all,kill-half` ran on 32 cores, in turn with the commit before all this, on three seeds. **No run has a verdict:** our limit of 165 s ended each while it recovered or began its audit.
Flagged answers were alike: 16, 41 and 11% on both sides. The median to save was 483, 847 and 619 ms, against 908, 1,096 and 759, but the old code's runs waited far longer for their host, and other changes lie between the commits. The ten minutes have not been run.

## Costs, and what is left

- In the storm on 300 peers in virtual time, no search was shed, and 1 to 2% of round trips ended at a member above level 2. On two seeds the p99 was 350 and 289 ms, against 342 and 295 without marks for delay and shedding.
- A member whose round trips take a second or more stays at the least pace, where it used to adapt.
- The first 15 s of a flood of searches are mostly flagged. Clients shed nothing for delay.
- In a long overload the base still creeps up to 400 ms, and the queue with it.
- Contacts still pass reads on while packets queue, which was half of all calls among the 62 that did not recover. `ahead` heeds only the shares of upload, and `PressedFor` there is the next thing to try.
- A round that meets sets in disagreement repeats its offers every 400 ms outside the retry budget. That was the commonest call while ranges were stuck.
- The tests for a short share of the upload stay. Only the one for a peer's own calls now heeds the queue too.

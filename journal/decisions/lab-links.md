# How the lab shapes links and pauses peers

**Problem.** One model of a link has to serve virtual time with 20,000 peers, real sockets on several
machines, and unmodified peer processes, all without root, which rules out `tc`.

## Carrying packets

| Option | Cost a packet | Outcome |
|---|---|---|
| A timer or goroutine for each packet, on each of the two links | Two timers and two goroutines (by design; not built) | Dropped. |
| The sender works out its own link's delay; the packet waits once, in the receiver's heap, behind one timer | One wake-up. Sending and reading among 20,000 hosts took 0.84 µs without that wake-up (`BenchmarkSend`, one run on a busy machine) | Chosen. |

On sockets the sender's delay travels in a label before the payload, so machines need no common clock for
it. Processes cannot read those bytes, so they talk through one stand-in socket each, and the lab passes their
packets through the model in memory.

## Pausing a peer inside a process

Dropping a paused peer's packets is not enough: it would go on writing to its disk, and would send a burst of
stale heartbeats on waking. Its sends and its store's updates block instead. Reads of the store do not, because
they affect nobody, and blocking one under a mutex would stop virtual time.

## Making virtual time faster

**Problem.** A bubble used little more than one core. An hour of churn on 2,000 peers took over two hours, and nine seconds of the hot tag's
absolute rate on 20,000 peers took 100 minutes. Neither run had ever reached its audit.

| Cause | Remedy |
|---|---|
| Events fell on distinct nanoseconds, so each woke a thread and put it to sleep again. Scheduling was over 30% of the CPU time. | Readers wake on a tick of 1 ms, never early. Queues and bandwidth keep exact time. |
| When a pending timer has been reset, the runtime goes through every timer of the bubble, on one core. With the tick in, that was a third of the elapsed time on 20,000 peers. | The network keeps one timer a tick. Calls, polls and leasing make a new timer instead of moving one. |
| The peers' own timers still fall between ticks. | `scripts/build-lab` rounds the bubble's clock. It is optional, since it changes a line of the runtime. |

The caches that peers share also had one lock each and a million linked entries for the collector to follow. They now have neither; that was not measured apart.

These are single runs on a busy shared machine, with `GOGC` raised in all but the first row. The hot runs differ in the peers' code too, and the first had less memory.

| Real seconds | Churn, 2,000 peers, five cores: a second of traffic | Hot tag, 20,000 peers, seven cores: until the traffic starts | The event's first 9 s |
|---|--:|--:|--:|
| Exact time | 3.5 | 480 | 6,000 |
| Packets on ticks | 1.1 | 145 | 740 |
| Timers too | 0.9 | 120 | 500 |

The figures agree. Each cell has seeds 1 and 2 of `churn --mode virtual --peers 500 --load 1 --for 3m`, with `steady=0s`, `sleepers=15%`, `stalls=5%`, `warmup=3m`, `data=20` and `churn=100%`.

| | Exact (9c0307c) | `tick=1ms` | Timers too | `tick=5ms` |
|---|--:|--:|--:|--:|
| Search p50, ms | 130, 122 | 132, 124 | 132, 124 | 139, 130 |
| Search p99, ms | 299, 290 | 305, 288 | 301, 287 | 314, 301 |
| Saved p50, ms | 385, 354 | 387, 361 | 388, 361 | 396, 376 |
| Repair against bytes lost | 1.65, 1.85 | 1.64, 1.85 | 1.64, 1.85 | 1.64, 1.87 |
| Slowest return to five copies, s | 20, 24 | 20, 24 | 20, 24 | 20, 24 |
| Silent replicas, mean % | 2.62, 2.80 | 2.63, 2.81 | 2.64, 2.73 | 2.63, 2.73 |

On two cores those runs gained only a quarter. Smaller networks, and so the fault schedules, keep exact time.

What is left is flat: key agreements 10%, allocation 8%, and the lab's sampling 2%. Huge pages for the heap saved 15% of the CPU time in one run and no elapsed time, and were left out, though the long runs above and in the manual had them.
Memory grows with what the peers really hold: in churn the copies that repair makes, and in the hot run sessions, kept replies and a million stacks.

## Uploads over the ceiling

**Problem.** No peer should send over 992 kbit/s in 10 s, yet reports showed up to 4,182, mostly on saturated machines. We suspected late samples for all. There were three causes.

| Seen | Cause | Now |
|---|---|---|
| 3,838 and 4,182, one process a peer | Real traffic, for minutes. A peer on loopback has no budget unless it is given one, and the lab gave none. | The lab gives it. `faults --peers 24 --load 60 --for 40s` went from 3,001 to 961. |
| 1,931, packed | The lab noted the time and then read the peers one by one, which took seconds. The last ones' bytes were put in too short a span. | The link finds the peak as packets pass. On one saturated run of 160 peers the old count gives 1,099 and the new 928. The large run was not repeated. |
| Up to 1,228, in a hand-over schedule | A busy peer restarts within a second, with a fresh count and a full outbox. | Left. |

The old count also erred the other way, since its windows began on whole seconds: 926 against 939 on another run.

To hold the ceiling across a crash, a peer would have to sync its count ahead of sending, or stay silent for 10 s after each start, while its leases lapse. Assuming
that the last run had used its budget evenly bounds nothing, since it may have ended in a burst.

## Wrong guesses

- The loader gave profiles a flag that only posts carry. Both ways produced the same number of entries, and
  runs passed; only the test that compares loaded stores with published ones byte for byte caught it.
- `basics` first published its 20,000 posts in two minutes. On 50 peers that is far beyond the default upload
  budget of 800 kbit/s, and a third of the answers came back partial. It now takes five minutes and raises the
  budget.
- A burst of 90 posts in `calm` put the publish p95 at 5.3 s, which measured the rate limit and not publishing.
  Only the fault runs keep it.

## The lab's share of a packed run

In a storm of 300 peers with full stores, on four cores, 85 of 197 s of CPU went to loading, to the lab's sockets and to the scheduler. The machine was busy, so each gain is from the
profile's own rows, or from two runs side by side.

| Change | Gain | Price |
|---|---|---|
| A store is loaded into memory of the right size, with no search for equal values, and its records are fetched ahead | Loading, 47 s to about 25. Most of the rest is the system's clearing of pages. | 22 MB a peer for 16, at this size |
| Packets within a machine are bundled too | Sockets and scheduler, 38 s to 16, measured with the tick below | The figure for a packed peer no longer holds a system call for each packet. |
| The heap is in huge pages | 9% of the CPU during the traffic, side by side | It relies on Go reusing freed addresses. |
| Readers on sockets wake on a tick of 1 ms (15c363e, removed in 09de7a9) | None: 2.50 ms/s with and without, side by side | 5 ms on the median search |

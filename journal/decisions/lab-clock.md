Partly replaced by [lab-steps](lab-steps.md): the fixed factor, the timetable and the changes to the collector.

# Slowing the lab's clock

**Problem.** The storm on 20,000 peers needs some 170 cores in real time. It had taken 32 to 80 machines, some of them saturated. Virtual time needs no such machines,
but uses few cores, has no real sockets, and lets peers share their cryptography.

## The clock

| Option | Outcome |
|---|---|
| A clock interface through all of the peer | Not built. Contexts and every library's timers would still run in real time. |
| A factor fixed at build time, in five places of the runtime | The prototype. It needed a build for each run, only worked on Linux and amd64, and slowed the waiting stages as much as the traffic. |
| Legs that the program sets, applied where the runtime reads its two clocks | Chosen. Sleeps need no change: a thread that wakes too soon sleeps again. |
| A factor that follows the load all through the run | Kept for the waiting stages only. A timed figure should have one factor to state. |

On a slowed clock the collector no longer works on idle cores, which are the ones that run the timers of busy ones. In one pair of runs (800 peers, slowed 3 times, a busy machine)
that took the packets that were 20 ms late from 0.77% to 0.46%, with the same search times. That is weak evidence.

## One process

A socket for each peer met the limit on open files, and the prototype ran 20,000 peers as four processes. Several processes cannot count copies, watch for recovery or change pace
together. So the peers of a machine share 64 sockets, and a label on each packet names its sender and receiver. A packet within a machine still costs a system call each way.
Peers got the addresses that they have in virtual time, which also means that no address made up by a hostile peer is ever sent to.

## Telling a starved run

A run that was starved by accident had reported timers at most 22 ms late, beside a median search of 506 ms. Go runs due timers before it looks at sockets, so the backlog
was in the sockets. The lab now times the packets themselves. These are storms, one run a row unless stated:

| Run | CPU in use | Timers late: mean, most | Packets' wait: mean, share over 20 ms | Search p99 | Verdict |
|---|--:|--:|--:|--:|---|
| 1,000 peers, real time, 32 cores; three seeds | 25% | 0.2 to 1.1, 37 ms | 0.6 ms, 0.1% | 395 to 450 ms | valid |
| 5,000 peers, slowed 2 times, 32 cores | 72% | 0.4, 15 ms | 3.1 ms, 2.6% | 584 ms | invalid |
| The same, 1.75 times; two runs | 80% | 1.4 to 3.3, 107 ms | 7.5 ms, 6% | 829 and 906 ms | invalid |
| 700 peers, slowed 1.5 times, on one core on purpose (b4c0828) | | 4.5, 14 ms | 822 ms, 84% | infinite | invalid |

The timers' lateness does not rank these runs, and the machine's load does not either: the last left most of the machine idle. At 1.5 and 1.25 times, the runs of 5,000 peers had not ended after eight minutes.

**A wrong first measure** (b4c0828) counted all of a packet's wait until it was read. It called two of three real-time runs invalid at 20 to 28% of the CPU, though their figures matched
those of slowed runs. A peer that wakes from a stall, or is flooded, works through a backlog of its own, as it would on a real device. Leaving that wait out took
the share of late packets from 0.7 to 1.5% down to 0.1%.

## Against real time

These runs had one fixed factor.

    murmur-lab run storm --peers 1000 --for 60s --seed S --slow K --posts FILE \
        --set data=30 --set warmup=30s --set settle=40s --set audit-posts=200

| Seeds 1, 2 and 3 (8babb87) | Real time, 32 quiet AMD EPYC cores | Slowed 4 times, five cores of a busy machine |
|---|---|---|
| Search p50, ms | 176, 169, 167 | 172, 165, 165 |
| Search p99, ms | 436, 391, 396 | 431, 381, 401 |
| Answers flagged `partial`, of about 4,700 | 19, 39, 58 | 18, 39, 61 |
| Publish until saved, p50, ms | 474, 440, 456 | 465, 429, 461 |
| The same, p95, s | 6.3, 3.5, 7.4 | 6.3, 3.5, 7.4 |
| A post, kB | 219, 210, 223 | 218, 211, 224 |

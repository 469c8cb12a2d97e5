# Large runs that are valid to the end

**Problem.** A run of 100,000 peers cost 166 core-hours, and its audit was worthless. Its machines followed a timetable that was worked out beforehand from a guess of the costs.
They were 45% busy in the traffic. All 39 starved in the recovery, when the sleepers woke and the timetable quickened, and the verdict looked only at the traffic's mean over all machines.
At 400,000 peers even 57% busy starved, for a second at each garbage collection.

## The clock

| Option | Outcome |
|---|---|
| A better guess, with fixed slots for collections | Not built. The guess was wrong by a factor of two between 3,600 and 400,000 peers, and every change to the peer outdates it. Each slot must be as long as the worst collection. |
| Collections in pauses, on one machine | The prototype. On 3,600 peers, packets that waited 20 ms fell from 2.1% and 0.8% to none of 2.3 million. Pauses took 2.1 s in 43. |
| Common steps, at the pace of the slowest machine, with pauses on demand | Chosen. It needs no guess of the factor, of the loading time or of the heap. It also replaced three patches to Go's collector. |

We had kept one factor for the traffic so that a figure has one to state. But what a slowed clock changes is the time spent computing and queueing, and a fixed factor lets that vary with the load.
Now that is what stays fixed. `--slow K` still gives one factor, if K is enough.

## What failed

Storms of 1,000 to 1,500 peers on four cores that other programs used too, one run each.

| Version | What happened |
|---|---|
| A packet's wait in a socket counted when its peer read it | The factor ran to its limit of 500 and stayed there for 20 s. That is up to 100 ms later on the slowed clock, so the slower it went, the longer the bad news lasted. It now counts on arrival. |
| Steps of 200 ms of real time | At a factor of 3, a stall of the machine left packets 130 ms late. In the recovery 3.1% waited 20 ms, and in the traffic 0.38%, with 0.34% of datagrams lost. |
| Steps of 10 ms of the slowed clock | At most 0.02% waited 20 ms in any stage, and none was lost. Searches took 182 / 370 ms, against 184 / 392. The traffic took 65 s, against 40. |
| Machine 0 steers by the worst lateness of each step | Dropped on paper: among 100 machines one is always late by chance. Each machine now evens out its own wish. |

Later a peer's status came to ask its neighbours, and the sampler, which reads thousands in turn, fell silent. So it now asks without waiting, and machines are judged apart from it.

With three machines on loopback, one was stopped for 8 s and later killed. The other two stayed valid in every stage.

## What it gave

One run each, all valid in every stage.

| Run | Busy in the traffic | Pauses | Packets that waited 20 ms, worst stage | Real time |
|---|--:|--:|--:|--:|
| 1,500 peers on four shared cores | 34% | 0 to 4% | 0.02% | 3 min |
| 6,000 peers there, in 14 GiB | 81% | 5 to 13% | 0.09% | 8 min |
| 20,000 peers on four machines of 8 cores, 45 s of traffic | 76% | 4 to 7% | 0.07% | 8 min |
| 100,000 peers on 30 such machines, with the event at its absolute rate | 65% | 3 to 13% | under 0.01% | 17 min before checking |

A small factor leaves cores idle, since 0.5 ms on the clock is then little more than a timer's own lateness. The four machines took 4,610 to 5,312 peers, and were 75 to 78% busy.

The stages of 100,000 peers cost 66 core-hours, where the invalid run had cost 166 in all. Its machines took 2,205 to 3,876 peers and were 54 to 76% busy, the slowest least: the timing overrates their differences.

**An estimate for 400,000.** Four times that is 265 core-hours. Tables double, but the event does not grow.
Loading adds about 30, and two minutes each for starting 116 machines and for checking add 60. That is about 350 core-hours.

## The lab's own cost

We expected much to cut, and found little. Of 289 s of CPU in a storm of 1,500 peers:

| Part | Share |
|---|--:|
| Links, bundles and sockets | 4.7% |
| Loading | 3.2% |
| The rule that makes peers forget each other | 1.0% |
| Samples | 0.8% |

The waste was idle cores, and not the lab's work. Loading 400,000 peers takes each machine 305 s of CPU before it signs the past: 77 s for authors' keys, 84 s for nine rosters, and most of the rest to lay out shards.
Signing the rosters once would save under 3 core-hours of such a run, so we left it.

## Explaining a run

A machine sees only its own peers, and a set's members are on five machines. So each records which of the 16 ranges before it a peer serves, when that changes, and the report adds those up.
Relays are grouped by their distance from the home and measured by their callers, so the table needs nothing of the relays' own state, and outlives changes to it.

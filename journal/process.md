# The peer as a process

The first version that did the whole job on real processes is 3cfb7f2, tagged `first-version`. Later ones are measured against it.

## Threads and garbage collection

A peer may take 12 MB of private dirty memory and 4 ms of CPU a second. With Go's defaults on a
32-core machine an idle peer held 15.6 MB, so the defaults would not do.

Measured at 103ebf3 with `GOMAXPROCS=P GOGC=G scripts/process-cost murmur`: 20 peers, one run of each
setting, side by side on a shared and busy 32-core AMD EPYC virtual machine. In the event each peer
makes 10 searches a second, over a hundred times its share at the network's peak.

| Threads | GOGC | CPU in the event, ms/s | CPU idle, ms/s | Memory afterwards, mean and most, MB |
|--:|--:|--:|--:|--:|
| 32 | 100 | 78 | 2.6 | 15.6, 20.2 |
| 2 | 100 | 66 | 2.2 | 11.9, 16.3 |
| 2 | 50 | 70 | 2.3 | 9.6, 12.9 |
| 1 | 100 | 54 | 1.6 | 11.5, 14.8 |
| **1** | **50** | 57 | 1.8 | 9.1, 9.5 |

The first guess was two threads, so that a long scan would not delay other requests. The second
thread cost a fifth more CPU and half a megabyte, and Go preempts a long scan anyway. `GOGC=50` buys
2.4 MB for 6% more CPU. So `murmur node` sets one thread and 50, unless those variables are set. The
price is that a peer never uses more than one core. The root package sets nothing: an app owns its runtime.

## Starting many at once

`murmur up --peers 200` first started every peer at once. On six cores that took 79 s until all stored
shards. A second run, stopped after 52 s, had sent 757 MB of membership traffic and logged 826 ranges
as lost, though no peer had died. Letting 20 join at a time takes 7.2 s (at 608c278, which also has the
single thread; the stopped run had it too). That spares `murmur up`. It does not cure the cost of
hundreds of peers joining a tiny network in the same second.

## Ending with the parent

No peer may outlive `murmur up`, however that ends. These were chosen by reasoning, and each but the
last has a test.

- Each peer stops when its standard input ends. That works on every system.
- A paused peer cannot read, so on Linux it also gets a parent-death signal.
- `go run` passes no signal on when it is killed, so under `go run` alone `up` watches its parent.
  Doing so always would break `nohup murmur up &`.

`up` serves the page itself and passes requests on to peer 0. Serving it from a peer would have needed
CORS for the controls, and killing that peer would have taken the page with it.

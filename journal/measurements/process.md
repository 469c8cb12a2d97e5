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

The 6% was measured on searches. A peer that recovers from a mass failure has thousands of stacks to scan, and spent 21% of its time collecting.
So after 10 s of allocating over 1.6 MB a second it now runs at 200, until it is calm again. [Overload](../decisions/overload.md#answering-within-2-s-on-a-busy-machine) has the effect.

## Where the CPU goes

At 1125ea7 the costliest of 200 processes took 13 to 15 ms a second at 1x. The suspects were signatures, syncs, key agreements
and CBOR. `perf` on the processes showed the largest single cost elsewhere: a quarter went to Go's monitor thread, `sysmon`. Every
system call wakes it, and it then naps for 20 µs at a time until the process is idle. Signatures were 13%, key agreements 2%, and
finding terms 1.5%.

The same build varied by a quarter with the machine's other load, so variants ran side by side, on the same seed and the same 40 s of
`murmur-lab run calm --mode process --peers 100 --set data=100`. Each row changes one thing in cf4ba4f. The figure is the mean
CPU of the storing half against the unchanged build's (4.4 to 5.2 ms/s), on two seeds. Two copies of one build differed by under 1%.

| Variant | CPU | |
|---|--:|---|
| No timer slack (`murmur node` does not start itself over) | +21%, +20% | slack kept |
| Ordinary system calls in place of `quietio` | +16%, +13% | `quietio` kept |
| No [write-ahead log](../decisions/storage.md#a-log-in-front-of-bbolt) | +10%, +10% | log kept |
| Go's Ed25519 in place of curve25519-voi | +9%, +7% | voi kept |
| Stacks left to grow by doubling | +5%, +5% | one early growth kept |
| Two idle goroutines reused for handlers | -2%, -2% | not worth two more stacks a peer in a large simulation |
| `GOGC=100` | -1%, -3% | costs 2 MB |
| No check of the meta pages before a read | +2%, +2% | no gain |

- **`quietio`** has a price, by reasoning and not measured. The monitor now sleeps until the next timer or sync, and until then it cannot
  interrupt a long computation for a packet that has just arrived.
- **Timer slack** of 1 ms stretches the monitor's naps. A thread can only inherit it or set it for itself, and the monitor starts
  before any of our code, hence the `exec`. With 2 or 5 ms the CPU fell by a further 2 to 3%, which is not worth later resends.
- **curve25519-voi** verifies in 27 µs against 45 for the old rule (43 without its amd64 assembly). It has had no release since 2023, so
  it only verifies and never sees a secret, and a test holds it to the standard library on the signatures that split libraries. Its batches
  would be faster still, but accept more than the standard library does.
- **Profile-guided optimisation** made a peer 8% dearer, twice. Our guess is that a peer always runs from cold caches, so larger code
  costs more than inlining saves.
- **A ballast** for the collector (b36cd18, removed in 901e1a8) seemed to save 3 to 6% and then nothing, and it breaks the memory target, below.
- **A cache of verified signatures** was not built. It would help where a peer holds many of a post's terms, which is only in a small network.

### What is left

The target of 4 ms/s is missed: side by side with 1125ea7 on three seeds, the costliest of 200 went from 13.7, 12.9 and 14.6 ms/s to
9.9, 8.5 and 9.1 at b716819, which also has a new write path. The profile is now flat. Sleeping and waking take 13%, signatures 12%, syncs 11%, and nothing else 10%. A storing
peer's threads wake about 50 times a second at 100 µs each, 20 of them when idle (1.4 ms/s). The costliest peer takes nearly twice the
mean of those that store, and the fullest store is 2.2 times the mean. So what would close the gap is fewer packets and an even ring, not faster code.

Two later runs each had one process with 14 to 17 ms/s, from about 15,000 extra wake-ups. Four attempts to catch that again failed.
The count would fit a sweep of a store whose pages had left the cache, but that is a guess.

The lab's own process takes a fifth to two fifths as much as its peers, and half of that is Go's scheduler looking for work. With
`GOMAXPROCS=2` instead of 8 it took 0.43 cores instead of 0.69, for 80 peers at 20x. Peer processes do not inherit that variable.

### Memory at full size

No run has 200,000 members, so this is partly an estimate. One member's tables for that size (1,823 neighbours and 908 contacts) hold 0.6 MB more heap
than in a network of 100, and a full cache of sessions 1.6 MB:

    go test ./internal/overlay -v -run MeasureMemory -members 200000
    go test ./internal/transport -run - -bench FullSessionCache -benchtime 20000x

Processes at 1x that held 2.2 MB of dummy objects in their place had at most this much private dirty memory:

| | `GOGC=50` (chosen) | `GOGC=75` | 50 with a ballast of 4 MiB |
|---|--:|--:|--:|
| As they are | 7.0 MB | 7.4 MB | 9.4 MB |
| With 2.2 MB more | 10.6 MB | 11.6 MB | 13.1 MB |

## The slowest path

`BenchmarkPaths` in `cmd/murmur` times sixteen kinds of request through the package, the API and the command. The API adds under
2 ms to a search and the command about 8. The outlier was a post of 500 Chinese characters: 744 ms, or 1.6 ms a term against 0.55 for words.

The first guess was `text.Terms`, which was quadratic and runs at every replica of every term. Making it linear, with a shortcut for common Han characters (416 µs to 44) left
570 to 690 ms. The peers were idle for half of that. Each of the seven got over 300 writes at once, refused those beyond its 64 handlers
for one sender, and the author then paused for 500 ms. Without that bound the post took 352 ms. With the bound kept and the writes
queued at the author it takes 365 to 434.

## An import beside the member's own posts

An import first kept 32 posts under way. That looked harmless on loopback, where upload has no limit. At the default
800 kbit/s a peer sends two posts a second, in order, so a new post stood behind all 32.

Both runs import 200 real posts through a client-only peer into five storing ones, all with `--max-upload 800kbit`
and a rate that does not bind. Meanwhile another identity on that peer posts every 4 s, 15 times.

| Posts offered at once | The import | A new post until saved: least, median, most |
|---|--:|--:|
| 32 | 102 s | 14.6, 15.9, 19.6 s |
| **One more after a save within 1 s, one fewer after a slower answer** | 102 s | 0.2, 0.9, 6.4 s |

Two other ways were set aside by reasoning. A small fixed number would slow a wide but distant link. A priority in the peer
would need a new field in the API, and a second queue at each of the publisher's limits.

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

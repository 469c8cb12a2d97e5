# How the lab shapes links and pauses peers

**Problem.** One model of a link has to serve virtual time with 20,000 peers, real sockets on several
machines, and unmodified peer processes, all without root, which rules out `tc`.

## Carrying packets

| Option | Cost a packet | Outcome |
|---|---|---|
| A timer or goroutine for each packet, on each of the two links | Two timers and two goroutines (by design; not built) | Dropped. |
| The sender works out its own link's delay; the packet waits once, in the receiver's heap, behind one timer | One wake-up. Sending and reading among 20,000 hosts took 0.84 µs without that wake-up (`BenchmarkSend`, one run on a busy machine) | Chosen. |

On sockets the sender's delay travels in four bytes before the payload, so machines need no common clock for
it. Processes cannot read those bytes, so they talk through one stand-in socket each, and the lab passes their
packets through the model in memory.

## Pausing a peer inside a process

Dropping a paused peer's packets is not enough: it would go on writing to its disk, and would send a burst of
stale heartbeats on waking. Its sends and its store's updates block instead. Reads of the store do not, because
they affect nobody, and blocking one under a mutex would stop virtual time.

## Wrong guesses

- The loader gave profiles a flag that only posts carry. Both ways produced the same number of entries, and
  runs passed; only the test that compares loaded stores with published ones byte for byte caught it.
- `basics` first published its 20,000 posts in two minutes. On 50 peers that is far beyond the default upload
  budget of 800 kbit/s, and a third of the answers came back partial. It now takes five minutes and raises the
  budget.
- A burst of 90 posts in `calm` put the publish p95 at 5.3 s, which measured the rate limit and not publishing.
  Only the fault runs keep it.

# A seed that replays

**Problem.** A seed fixed a schedule's plan but not the order of its goroutines, so a failure that took a thousand seeds to find might not come back.

| Option | Outcome |
|---|---|
| One thread, with no preemption and no collection | It replayed in a trial. But memory then grows with the run, so schedules could not replay by default, one a core. |
| A single-threaded peer with its own event loop | Not built: it would be another program. |
| The goroutines of the bubble take turns, and the runtime's own waits do not pass the turn on | Chosen. The collector, preemption and system calls then cannot change the order. |

With the collector on, heap addresses differ between runs, and they decided the order in four places:

| Where | Found by | Remedy |
|---|---|---|
| A context cancels its children in the order of a map | Reading | Oldest first, in the lab's build |
| A replica waited for its open batches in the order of a map | The trial | A slice |
| The hash of a `netip.Addr` covers a pointer to its family | Logs that differed by a millisecond after two seconds | That points at a static variable |
| `select` sorts its channels by address, and starts their timers in that order | Five of thirteen seeds differed. The callers of every random draw were compared between two runs, up to the first that differed. | Channels are numbered |

The check runs each seed with `GOGC=50` and `GOGC=400`, so that collections fall at different moments. After the last remedy, fifteen of fifteen fault, hand-over and cut schedules gave the same bytes.

Turns are taken in the order in which goroutines become ready. So a seed explores one order, and never one in which a goroutine is interrupted between two waits. The plain build and
the race detector still do.

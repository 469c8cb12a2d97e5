# Which store

## The problem

A peer holds about 90,000 postings of 270 bytes. It takes from a few to 40 random inserts a second, each synced before it is
acknowledged, and a search scans up to 4,096 of them backwards. The whole peer may use 4 ms of CPU a second and 12 MB of
private memory.

## Options

Measured with a throwaway program, not kept: 90,000 postings loaded, 5,000 single synced inserts, then scans from random
keys. Process CPU, median of three runs, `GOMAXPROCS=1`, on a shared AMD EPYC machine. Pebble v2.1.7 had a 1 MiB cache and a
512 KiB memtable, to fit the memory budget.

| | bbolt alone | bbolt with our checks (chosen) | Pebble |
|---|--:|--:|--:|
| Insert, µs | 239 | 228 | 80 |
| Insert, KB written | 28.9 | 28.9 | 5.7 |
| Scan 4,096, µs | 98 | 439 | 1,721 |
| Scan 20, µs | 2.2 | 5.8 | 33 |
| Idle for 2 s after the run, ms a second | 0.8 | 0.8 | 3.1 |
| Disk, MB | 33 | 33 | 27 |

The idle figures include the Go runtime returning memory, so only their difference means anything.

Pebble writes three times more cheaply, but its background work costs 2.3 ms a second, over half of the budget. From these
figures it comes out ahead above about 15 single inserts a second with no searches, and each full scan moves that point by
9 inserts. A peer at the real rate takes about one a second, and bursts share commits: with 16 writers an insert takes a
quarter of the time. bbolt also starts no goroutine, which suits virtual time. Its price is wear: 29 KB for a lone posting,
or an estimated 2.5 GB a day at one a second.

Checksums make a full scan 4.5 times slower. We kept them because bbolt has none, and a flipped bit in a key, the peer's
identity or its outbox would otherwise be taken for the truth.

## A log in front of bbolt

That estimate of one insert a second was low. With standbys and admissions a storing peer takes several, and
`perf` on real processes put bbolt's commit at 11% of their CPU at 1x and 15% at 20x, before its share of garbage and of thread
hand-overs. Each commit was about seven writes and two syncs.

| | bbolt alone | Log of 64 edits (chosen, eb9ce61) |
|---|--:|--:|
| Lone synced insert, `BenchmarkFile` | 413 µs | 158 µs |
| With 16 writers | 89 µs | 94 µs |
| CPU of a storing peer at 1x, [side by side](../measurements/process.md#where-the-cpu-goes), two seeds | 4.95, 5.68 ms/s | 4.51, 5.16 ms/s |
| Private memory of the costliest, two runs | 6.8, 6.8 MB | 7.4, 7.1 MB |

The gain in a process is far smaller than in the benchmark. A lone sync after 20 ms of sleep costs this virtual machine 177 µs
whatever is in it, and bbolt still rewrites a leaf for each edit, only later. `O_DIRECT` with `O_DSYNC` took 173 µs, so the log is
a plain file. A longer log was not tried: keys are random, so edits would seldom share a leaf, and a checkpoint holds all its pages in memory.

The log had to keep what bbolt alone gave:

- **Deletes on a full disk.** A full log whose checkpoint has no room would block every delete. So room for the checkpoint is
  written to the file before an edit is logged, and without it the commit goes straight to bbolt.
- **Damage is not a torn write.** Each record has its own block and is synced before the next, so a good record after a bad one
  is damage. The checksum is salted, or a post could be written to look like such a record.
- **Going back one commit** after damage to bbolt's newest meta page would now lose 64 edits. The log names the transaction that it
  follows, which shows that, and closing commits twice.
- **Deleted text** would stay in the log, so a scrub first empties it into bbolt and then zeroes it.

## Group commit

bbolt's `Batch` made a lone update wait 10.9 ms, against 0.3 ms for `Update`, and it may run a function twice. Ours lets the
updates that queued during one sync share the next, and undoes a failed one from a log of the values it replaced.

## What went wrong

- **The lock outlives a killed peer.** We first relied on bbolt's lock, tried once. Reopening straight after `SIGKILL` failed
  40 times out of 40: the lock stayed for 57 to 93 ms after the process was reaped, presumably until the kernel had torn down
  its mapping. Now a separate lock file tells a live owner at once, and bbolt's lock is waited for.
- **Recovering from panics is not enough.** With both meta pages zeroed under an open store, bbolt panicked while holding its
  own locks, and `Close` hung. We now check the meta pages before each transaction.
- **bbolt follows page numbers blindly,** so a flipped bit can make a loop, which no `recover` catches. Opening walks the pages
  with a checker of our own. That ties us to bbolt's file format, and with the checksums takes 40 ms for 32 MB.
- **Deleting needs room,** since bbolt writes new pages before it frees old ones. Hence the reserve file, tested on a full
  tmpfs of 3 MiB.

## The simulated disk

Five replicas hold each posting and each post comes under about 15 terms, so a tree for each disk would repeat a post 75
times, with a pointer for each. By arithmetic that is over 300 bytes for each copy of a posting. Disks instead share ranges of one
flat sorted run, measured at 81 bytes a posting however many disks hold it, and keep only their own changes in a copy-on-write tree.

## Reads that waited for a sync

In a run of `faults` on a busy disk, single peers took 4 to 10 s to answer, while the rest took under 2. A scrub of deleted text kept readers out while it synced, and so did a
checkpoint during its last sync. On an idle disk that is 4 ms, which is why no test had seen it. Readers now go on through both (090dce7), and a test holds a sync and reads meanwhile.
The slowest answer of the next run took 2.3 s, [for another reason](overload.md#answering-within-2-s-on-a-busy-machine).

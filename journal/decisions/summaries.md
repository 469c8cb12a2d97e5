# How replicas compare sets

## The problem

Neighbours compare overlapping ranges of about 90,000 postings all the time, and nearly always agree. Hashing 100,000 items
afresh takes 7 ms before any reading from disk, against a CPU budget of 4 ms a second, so summaries must be cached.
Authors choose their ids, so the summary must hold against crafted sets. Keys are clumped: one position can hold 4,096 ids
and most hold one.

## Options for the summary

Only the last was built. The others were ruled out by reasoning, and their figures are estimates.

| Option | Why not |
|---|---|
| Sum or XOR of item hashes | Cheap for any range, but XOR collisions take only linear algebra, and sums fall to the generalised birthday attack. |
| The same, keyed for each comparison | Safe, but nothing can be cached. |
| Sum of curve points | Safe and cacheable, but about 10 µs an item: a second at each start, and milliseconds for each leaf read again. |
| Lattice hash | 2 KB for each cached node. |
| Invertible Bloom tables | One round trip, but a table covers one fixed set, and each pair of neighbours shares another range. |
| Merkle trie, cut at the first differing bit | Chosen. It is canonical, skips the long shared prefixes of clumps, and any range reuses all cached nodes but those at its two ends. |

The leaves that a range's ends cut through are cached too. Without that, every confirmation of equal sets would read them again.

## Leaf size

Measured with the package's benchmarks and the constant changed, at 100,000 items on one core.

| Items in a leaf | Cache, KB | Summary after a write, µs | 100 lacking: ms | items read |
|--:|--:|--:|--:|--:|
| 64 | 582 | 12 | 12 | 18,343 |
| **256** | 163 | 23 | 17 | 76,512 |
| 1,024 | 46 | 58 | 34 | 245,830 |

256 is the fastest of these that fits in 300 KB.

## How many parts to a split

| Parts | 1 lacking: bytes | round trips | 100 lacking: bytes | round trips |
|---|--:|--:|--:|--:|
| 2 | 2,118 | 20 | 143,287 | 52 |
| 4 | 1,648 | 10 | 110,749 | 26 |
| 16 | 2,105 | 5 | 130,729 | 17 |
| 32 | 2,855 | 4 | 188,364 | 26 |
| **128 shared among the probes, 4 to 32 each** | 2,855 | 4 | 110,973 | 21 |

A few differences are limited by round trips, and many by bytes. Sharing the parts gets the fewest round trips in the first
case and about the fewest bytes in the second.

## Short hashes under a salt

The tables above are from when every part carried a 20-byte digest and the remote listed whole leaves, at 56 bytes an item. Long hashes are
only needed against sets crafted in advance, so each comparison now draws a salt, parts carry 8 bytes, and the asker names what it holds by 6.

| Held, lacking | Bytes before | After |
|---|--:|--:|
| 100,000, 1 | 2,855 | 1,674 |
| 100,000, 100 | 110,973 | 65,857 |
| 100,000, 10,000 | 3,937,445 | 1,593,012 |
| 1,000, 10,000 | 581,677 | 8,694 |

The last is a new replica, which has a few scattered writes from its heartbeats before its first copy is done. It now fetches such a range
whole, at the price of up to an eighth in duplicates.

## Wrong guesses and weak points

- The first version always split into as many parts as allowed. It cut into every leaf of a range of a few thousand items, so both
  sides read them all: 4,382 reads for one difference. Splits of large ranges now stop at leaves, and a test holds one
  difference under 2,500 reads.
- Scattered differences are dear. With 100 among 100,000, finding one costs 660 bytes, over twice the posting itself. Comparison
  suits the last few stragglers and empty ranges. It does not replace spreading each write when it arrives.
- We did not send requests in parallel. One 8 KB reply every 85 ms is already 750 kbit/s, most of a peer's upload budget.

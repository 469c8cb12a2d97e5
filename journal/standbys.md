# Warm standbys or copies on demand

**Problem.** For each peer that leaves, 16 take a nap. With two warm standbys, every nap made a peer copy 3 MB for a place that it
gave back minutes later. Among 200 peers with naps and stalls, repair came to 14.7 times the bytes lost, against a goal of 4.

## Options

All four are in commit 20116a0, behind the constant `policy`. Copying on demand also had `Standbys` set to 0 and five holders in the loaded past.

    murmur-lab run churn --mode virtual --peers 200 --load 1 --for 12m --seed 4 --posts FILE \
        --set steady=0s --set sleepers=15% --set stalls=5% --set warmup=5m

These are single runs with the same naps and 11 departures. The copied bytes include the warm-up, and the ratio does not.

| Standbys are filled | Copied, MB | Repair against lost | Mean store, MB | Slowest return to five | Search p99 | Flagged, of 10,875 | Saved p95 |
|---|--:|--:|--:|--:|--:|--:|--:|
| both at once | 1,335 | 4.03 | 36.2 | 13 s | 299 ms | 1 | 1.1 s |
| **the first at once, the second after 6 minutes** | 894 | 3.43 | 31.6 | 13 s | 298 ms | 2 | 1.3 s |
| both after 6 minutes | 559 | 2.75 | 28.6 | 52 s | 313 ms | 18 | 1.2 s |
| never: copies on demand | 1,147 | 5.21 | 27.1 | 202 s | 353 ms | 135 | 4.6 s |

A second run of the chosen one flagged 12, so the first three rows may not differ in that column.

The first standby is what makes a replacement take one poll, so it is filled at once. The second mostly waits for a nap to end.

## Wrong guesses

- Copying on demand was expected to send the least. It sent twice as much as the laziest standbys, since every nap needs a first copy, and
  that copy is urgent. It saves only 14% of the disk, because stand-ins keep what they copied.
- Making both standbys wait was the first choice, for its bytes. But a wide range then takes most of a minute to get its fifth replica.
- At first any vacancy could be filled on its own, which left holes in a peer's window. A neighbour is polled for one arc, so entries in a hole were
  fetched, thrown away and counted as copied. That could have given a lease without the data. No check caught it; a count of
  duplicates did, at 29 MB beside 62 MB of new entries. Windows now have no holes, and only spans in the table count as copied (b85bdd1).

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
| the first at once, the second after 6 minutes | 894 | 3.43 | 31.6 | 13 s | 298 ms | 2 | 1.3 s |
| **both after 6 minutes** | 559 | 2.75 | 28.6 | 52 s | 313 ms | 18 | 1.2 s |
| never: copies on demand | 1,147 | 5.21 | 27.1 | 202 s | 353 ms | 135 | 4.6 s |

A second run of the second row flagged 12, so the first three rows may not differ in that column.

## The first standby

The second row was chosen at first, because the first standby is what makes a replacement take one poll. The whole storm then cost twice its goal.
A count of copied bytes by the rank of the peer that asked showed why (600 peers, seed 2, during the traffic).

| Copied for | MB |
|---|--:|
| First standbys, with the copies that went on after a sleeper's return made them second | 502 |
| Joiners | 59 |
| New replicas and returning sleepers | 54 |
| Sleepers' backlogs, single entries and duplicates | 8 |

Comparisons were under 4% of what was sent, and hand-overs under 1%. So it was nearly all stand-ins, and they are a cost of starting. The lab's
network begins with seven copies, and an hour of naps leaves about ten. A count on an abstract ring (an estimate, with no protocol in it) gives 7.3 times
the bytes lost in the first 150 s, 1.9 over the first hour and 1.0 over the second. With both standbys late it gives 3.3, 1.6 and 1.0.

    murmur-lab run storm --mode virtual --peers 600 --seed S --posts FILE

| The first standby is filled | Seeds | Repair, kbit/s a peer | Against lost | Silent replicas | Search p99, ms | Flagged, of 7,000 |
|---|---|---|---|---|---|---|
| at once (cd13981) | 1, 2, 3 | 50, 45, 45 | 4.8, 16, 12 | 3.0, 2.9, 3.0% | 456, 401, 418 | 97, 8, 51 |
| at once if it lacks over 30,000 entries or so (1f45f53) | 1 | 34 | 3.3 | 3.2% | 451 | 87 |
| **after 6 minutes** | 1, 2, 3 | 20, 19, 16 | 2.1, 6.9, 4.7 | 3.2, 3.5, 3.4% | 465, 410, 430 | 97, 14, 61 |

The seeds lose four, one and one storing peers. Taken together the ratio falls from 8.2 to 3.5, of which a tenth is a smaller encoding. The price is 2 to 3% on
the p99 in virtual time, where verifying the copies costs nothing. A network that has been napping for hours should see little of either, since its stand-ins have their copies.

Keeping nine or ten copies at rest would remove the transient too, and was not built. It would change nothing but the state in which a run starts.

## Naps that keep coming

A place had to be vacant for 6 minutes without a break, which naps never cause. So the standbys of a napping neighbourhood were never filled, and each
new depth of overlapping naps needed [a copy on demand](repair.md#the-slowest-returns-to-five). The options were counted on an abstract ring: 300 members, 10,000 entries a gap, 400 entries a
second from each supplier, 30 first hours. These are estimates, with no protocol in them.

| Standbys are filled | Absences not made good in 60 s | Repair against lost: first 3 minutes | First hour |
|---|--:|--:|--:|
| after 6 minutes without a break | 0.93% | 4.6 | 1.5 |
| the same, and the first at once until it lacks only 20,000 entries | 0.52% | 5.9 | 1.6 |
| **after 4 minutes in all** | 0.35% | 4.6 | 2.0 |
| the first at once | 0.15% | 10.6 | 1.8 |
| both at once | 0.06% | 17.7 | 2.0 |

No option reaches zero, and the last two put the storm far over its limit of 4. Vacancies now add up, to 5 minutes, which is the longest nap. Nearly all that is left falls in the
first ten minutes after naps begin, or where five or six neighbours sleep at once.

    murmur-lab run churn --mode virtual --peers 300 --load 0.25 --for 25m --seed S --posts FILE \
        --set steady=0s --set sleepers=15% --set stalls=5% --set warmup=5m

Each cell gives before and after this and [the lots](repair.md#the-slowest-returns-to-five). The runs of seeds 8 and 9 were cut short, after 16 minutes with the change and 21 or 23 without, so their ratios do not compare.

| Seed | Slowest return to five after a departure | Times that a range was short for over 60 s, naps included | Repair against lost |
|--:|--:|--:|--:|
| 5 | 84, 59 s | 17, 12 | 2.5, 3.6 |
| 6 | 67, 47 s | 16, 9 | 1.8, 3.0 |
| 7 | 46, 22 s | 9, 2 | 2.2, 4.0 |
| 8 | 96, 96 s | 24, 16 | 2.2, 3.6 |
| 9 | 69, 70 s | 19, 12 | 3.3, 7.3 |

The price is nearly twice the bytes in the first 25 minutes, and fuller stores, which also make each loss count for more. A whole hour of seed 7 costs 2.5 times the bytes lost.
With departures alone, an hour on 300 peers still costs 0.88 times the bytes lost.

## Wrong guesses

- Copying on demand was expected to send the least. It sent twice as much as the laziest standbys, since every nap needs a first copy, and
  that copy is urgent. It saves only 14% of the disk, because stand-ins keep what they copied.
- An exception for large ranges was meant to bound the wait for a fifth replica cheaply. They hold most of the bytes, so it gave back half of the saving.
- Pieces of a sixteenth of a gap, not a quarter, were meant to speed up a copy on demand. Silent replicas went from 1.60% to 1.54% in one run, for half as many comparisons again.
- At first any vacancy could be filled on its own, which left holes in a peer's window. A neighbour is polled for one arc, so entries in a hole were
  fetched, thrown away and counted as copied. That could have given a lease without the data. No check caught it; a count of
  duplicates did, at 29 MB beside 62 MB of new entries. Windows now have no holes, and only spans in the table count as copied (b85bdd1).

# Sequences of cuts

## The problem

8135c49 passed 1,000 fault schedules and 200 hand-over schedules. Scripts that cut real peer processes then found five faults in it:

1. After a cut that grew in steps, the island saved writes while the rest answered without a flag.
2. Posts saved during a cut along the ring were missing after a full heal.
3. A heal of all but a few neighbours dropped the flag too early.
4. Each side of a split granted the full rate.
5. Flags outlasted their cause, after a split and a restart, or a restart of all with one of five missing.

## Why the lab had missed them

| Case | Why |
|---|---|
| 1 | Cuts were independent faults, each with its own victims, at most half of the peers, for a minute at most. Of the 1,000 schedules 380 have a cut, 61 have two that overlap, and 41 have one of 40 s or more. None moves a majority over in steps. |
| 2 | A cut took one replica set or a random share, never a long arc. With at most 40 peers at the start, the 16 ranks to either side that a peer copied from covered nearly the whole ring. |
| 3 | A cut healed all at once. |
| 4 | The only author over the rate sent one burst, early in the run. No author kept posting on two sides. |
| 5 | A flag was never a violation: the audit asked only that answers lack nothing. Nor did any fault restart all peers but some. |

The traffic was also badly aimed. Its searches follow the words' popularity, and seldom ask one side for what the other has just saved.

## Options

- **More kinds of fault in the old schedules.** That would redraw the 1,000 plans, and overlapping faults cannot say "the same island, larger".
  A sequence is instead a list of stages, each the whole state of the network. The old plans are unchanged: a hash of their peers and faults for seeds 1 to 1,000 is the same before and after.
- **Random moves alone.** That is the story `wandering`. In seven seeds it found two lasting flags and no silent gap. Case 1 needs three steps
  of the right size with the right gaps, so nine stories in ten are outlines with random shapes, sizes and times. `growing` found silent gaps in four seeds of seven.
- **Random searches alone.** After a partial heal few ranges are wrong, and half of the searches go to the island, which flags everything. On 28 peers, five seeds
  of `half-healed` gave one silent gap during that stage. With every side searching for every word before a stage ends, six seeds gave 19. The seeds' shapes differed too.
- **One arc as a side, on 200 peers.** With sparse tables such a side saved 7 to 14 posts in a cut, against 100 or more across the ring, so it had little to lose.
  `halves` now also cuts the ring into arcs of 20 to 34 peers. That helped little (23 posts in seed 12), and the large networks lost posts in other stories.
- **Only large networks.** A schedule takes about 100 s of CPU on 200 peers, 22 s on 20 to 56, and 4 s below that. Nearly all of it is the peers' own probes, polls and
  leases, so less traffic does not help. A fifth of the seeds are large, which should put 300 at ten minutes on 16 cores. That is worked out from the run below.

## What they find on 8135c49

This is the lab's code for cuts built with that commit's peer, on a shared and busy AMD EPYC virtual machine.

    murmur-lab schedules --cuts --seeds 1-70 --jobs 6

38 of 70 fail, in 8 min 46 s and 46 min of CPU. Counts vary a little between reruns.

| Case | Seed | Story | Peers | Found |
|---|--:|---|--:|---|
| 1 | 30 | `growing` | 36 | 81 silent gaps while cut, and 36 deleted posts back in all |
| 1 | 50, 60, 70 | `growing` | 45, 219, 5 | 61, 4 and 7 silent gaps while cut |
| 2 | 8 | `leaking`, along the ring | 50 | 56 silent gaps after the full heal, and none before |
| 2 | 16, 60 | `moving`, `growing` | 219, 219 | 41 and 50 silent gaps after the full heal |
| 2 | 1, 2, 4 with `--peers 56 --set cuts=halves` | `halves` | 56 | 69, 53 and 70 silent gaps after the full heal, and none before |
| 3 | 53 | `half-healed` | 25 | 4 silent gaps while six neighbours were still away |
| 3 | 14, 15 with `--peers 28 --set cuts=half-healed` | `half-healed` | 28 | 5 and 2 silent gaps in that stage |
| 4 | 20 seeds, such as 2 | `halves` | 27 | 42 saved where 32 are allowed |
| 5 | 14, 64 | `restarting` | 214, 218 | 39 and 31 flags after 60 s, until the lab stopped looking a minute later |
| 5 | 5, 15, 25 and so on | `one-in-five` | 5 to 209 | Hundreds of flags after 60 s, in every seed |

After a pause of 25 s, flags lasted over 10 s in four of ten networks of 5 to 10 peers, and 25 s at most (`run cuts --peers N --set cuts=pause`).

The schedules also found four things that the scripts had not:

- A bridged cut gives silent gaps, since each side makes a majority with the bridge (`run cuts --seed 58 --peers 11`).
- A single even cut along the ring of 214 peers gave one silent gap while it lasted (seed 62).
- After renames on both sides of a split, the shard of the older name still showed it, unflagged, 30 s after the heal (seed 42).
- A write stayed in an outbox until the run ended, nearly four minutes after every peer was back (seed 50).

## A wrong guess

The checker took any shard that `responded` with two responders for a violation. When a network of five to eight peers shrinks to a set of three, a write needs all three, and
two readers are enough. The rule now allows that, only in sequences of cuts on fewer than 20 peers. What such an answer holds is judged as before.

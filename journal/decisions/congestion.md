# One measure of congestion, and a pace for writers

**Problem.** Two kinds of overload did not end by themselves.

- **Short of processor time, a network never recovered.** Every brake on writers watched upload. Among 38 processes on two cores, half were down for 30 s. From 45 s after their return, 23 of 621 new posts were saved, and 92% of answers were flagged.
  Among 60 packed peers a third of all rounds failed, half were holders' repeats of deletes, and appeals and summonses took a fifth of the bytes.
- **Short of upload, it hardly drained.** Twelve processes keep up with 18 posts a second. Two minutes after 20 s at 54, 397 to 709 posts were pending, and a third of the upload was unused.

Figures are single runs unless they say otherwise. The machine was shared, so runs in real time are rough.

## Why upload went unused

The burst shows in virtual time too. No round failed, and writers slept in the brake for about two thirds of the time. Without the brake the same peers saved 34 posts a second, against 22.

The brake was a steep function of the marked share of a writer's last 128 answers: no limit up to 20%, and 0.3 rounds a second from 37%. A fast writer has 128 answers in half a second, so one beat of polls and pulls took it to the bottom.
It then slept 3 s for each round, and heard too few answers to learn that the moment had passed.

## Options

The burst is twelve peers in virtual time with real posts. The loss of half is the two-core run above, judged from 45 s after the return.

| Option | Burst: posts saved a second while a backlog lasts | Loss of half: saved, of new posts; flagged |
|---|--:|--:|
| As it was | 22 | 4%; 92% |
| No brake | 31 | |
| A peer marks its answers when its timers are late | | 80%; 64% (packed) |
| Grown round trips feed the old brake, over a base that doubles in 4 minutes | | 147%, 165%; 0 |
| The same over a base of the last 15 to 30 s | | 14%; 78% |
| An integral controller, which multiplies the rate up and down | 21 to 26, with a heavier reserve | 157%; 0 |
| The old curve, on the level's mean over 8 s | 28, with a heavier reserve | 143%; 0 |
| **That, with half of a rise counted at once** | **26** | 137%; 0 |

- **Late timers** are the obvious sign of a short processor, and too faint. While packets waited 600 ms, a process's timers were 4 ms late on the mean, against 1 ms in health. Other systems coalesce timers by more than that.
- **A short base** follows the queue up, and the brake lets go. The base now lasts one to two minutes. A base that doubles in 4 minutes would hold a writer back for a quarter of an hour after a change of link.
- **The integral controller is unfair.** Four writers kept the level at its target, and the other eight stayed as slow as they had once become: 110 posts pending each, beside none. A mean forgets, so all who see one level get one pace.
- **A mean over 8 s** still swung. At three times the capacity in upload, the first 20 s saved 139 posts, and 214 with a mean over 16 s and a lower bound on the level. But the processes then took 45 s longer to lose their flags. So delay has a higher bound than marks. With 12 s and a bound of 4, which 1a0fc355 has, the busiest of twelve slow processors swung to the least pace, and up to 4 of 420 posts outlasted a burst by a minute on half of the seeds. With 16 s and 3, none did on four seeds.

## What each part gains

| Part | Without | With |
|---|--:|--:|
| Delay. Twelve peers that take 6 ms for a packet, at four times their posts for 30 s | Nothing is saved after 20 s, and every answer is flagged 70 s after the load | 6 posts a second, and no flag |
| A disk's mark. Twelve peers whose disks take 14 ms for a value, likewise | 0.3 posts a second and 88% flagged, 40 s after the load | 4 posts a second before any tuning, and 7 now |
| Half of a rise at once. Those disks, in the worst 10 s | 0.6 posts a second | 4.2 |
| Admissions in turn. Posts saved in 40 s at three times the capacity in upload; disk; processor | 304; 147; 260 | 345; 205; 246 |
| A base from the median's mean. Rounds of a storm at ten times the rates that begin above level 1 by delay | 7% | 2% |

The first row's socket had no bound, which makes the old collapse longer than a real one. The test's socket holds 256 packets.
The retry budget was not measured alone. With it and the delay, holders' repeats in the packed run fell from 6,800 a minute to 2,100, and summonses left the eight largest methods.

## The whole change

At 1a0fc355, against the commit before it unless a row says otherwise.

| Run | Before | After |
|---|--:|--:|
| The burst on twelve processes: posts saved a second after it; pending two minutes later (before: an earlier commit) | 20; 397 | 25; 0 |
| The loss of half among 38 processes: saved, of new posts; flagged (before: an earlier commit) | 4%; 92% | 158%; 0 |
| The storm on 300 peers in virtual time, three seeds of 1,350 searches: p99, ms | 366, 295, 334 | 384, 292, 308 |
| The same: the p95 to save, s | 1.6, 0.9, 1.2 | 1.6, 0.9, 1.2 |

### How much load it recovers under

The loss of half on two idle cores of another machine, with more and more processes. a03f2110 ran in turn with the commit before 1a0fc355, on three seeds. The span is 35 to 50 s after the return.

| Processes | Before: saved, of new posts | Flagged | After: saved | Flagged |
|--:|--:|--:|--:|--:|
| 38 | 269%, 161%, 301% | 0, 25%, 23% | 177%, 252%, 192% | 0, 0, 0 |
| 46 | 5%, 13%, 9% | 75%, 68%, 75% | 173%, 133%, 160% | 0, 0, 0 |
| 54 | 1%, 3%, 2% | 82%, 81%, 78% | 122%, 14%, 8% | 16%, 59%, 43% |
| 62 | 1%, 0, 0 | 87%, 90%, 89% | 2%, 1%, 1% | 73%, 74%, 75% |

**With 54 it mostly has not recovered by then, and with 62 never.** The runs ended there, so whether they do later is not known. Sixty-two fill the cores with no fault: the pace then already holds writes to about 60%, where the old code saved all on two seeds.
Searches, polls and repair are not paced, and restarted peers take their base from the queue. Which of those keeps the queue was not traced.

### Two hundred processes

`run faults --peers 200 --load 20 --for 2m`, with 100 posts a peer and 90 s to settle, in turn on one machine of 32 cores.

| Seed | Before: verdict; flagged; p95 to save | After |
|---|---|---|
| 7401 | Kept; 1.2%; 1.8 s | **Starved,** and 260 posts unsaved; 19%; 140 s |
| 7402 | Kept; 0.1%; 3.3 s | Kept; 0.2%; 1.8 s |
| 7403 | Kept; 6.7%; 31 s | Kept; 6.3%; 31 s |

In the starved run the cores waited 2,977 s for their host, against 82 to 510 s in the other five. That is the likely cause, but the run was not repeated.
Two minutes draw about five faults, and the old code did not collapse under those. So these runs show no gain, and the ten minutes remain to be run.

## What failed

- **Delay at every peer.** A phone's own packets on 128 kbit/s, or a move from 5 to 50 ms, read as congestion: 8 of 10 posts were pending after a minute, and a purge took 149 s and not 23.
  Leaving out links that measure as thin did not help, since clients do not measure theirs. Delay now counts only at members, and not on a thin link.
- **A heavier reserve.** A backlog of own posts empties the pool, so a peer marks its answers from 55% of its budget and not 100%. A reserve of weight 60 moved that to 83%, and the burst drained at 28 a second.
  But the busiest members' own posts starved: in the storm at ten times the rates, the p99 to save went from 2.9 to 9 s. We first blamed the delay and the retry budget, and switching each off changed nothing.
- **A second bucket for that,** which marks from 75%, gave 29 a second and a p99 of 4.8 s. A peer that serves only pages is refused from 75% beside a backlog, so it could refuse without ever marking. Not kept.
- **Marking any slow disk with a queue.** Disks that take 2.5 s for any sync left 125 of 160 posts pending, since fewer writes do not make them quicker. A commit is now compared with the last small one.
- **`TestKnownBugABacklogOutlastsItsFaultsUnderLoad`** is not cured. Its faults leave 830 writes, and 30 peers with 200 kbit/s save 12 a second. With no brake at all, 619 were left after a minute. It needs cheaper posts.

## Costs

- The peer grew by about 300 lines. The tests for a short share of the upload stay, since each guards its own share.
- A member's link that suddenly becomes slower holds its heavy writing back for up to two minutes.
- Clients have no sign of short processors. Members could mark their answers for delay, but marks also make searches thrifty, and that was not measured.
- The onset of an overload is still a flood and a lull. Short of disk, the first 15 s save about 60% of the capacity. Short of processor time, some 30 answers are flagged among twelve peers.
- Searches have no brake but the turnstile, which needs a hundred under way at one peer. Twelve slow processors that answer 95 a second answered 10 when asked for 300, and all within 10 s of the end.
  Shedding by delay would refuse searches on a link that is only slow, so it was not built. [It has been since](shedding-together.md), and clients now get marks for a long queue.

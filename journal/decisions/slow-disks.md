# Leases on slow disks

**Problem.** The faults run (200 processes at twenty times the true rates, which double and then lose half) had a few answers over 2 s, and its median to save had grown from 0.4 s to 25.
Then we found that the lab had never given its peer processes an upload budget, since a peer on loopback has none by default. With the budget the run collapsed: four minutes after
the traffic had ended, the peers still held 130,000 goroutines of pending writes, and the same few replicas had been without a lease for nine minutes.

Doubling alone reproduces it, on 20 cores in three minutes:

    murmur-lab run faults --peers 200 --load 20 --for 180s --set faults=double --set fault-gap=10s --posts FILE

## Finding it

Every 5 s each peer printed its calls, bytes and outcomes by method, and for each stretch without a lease, what it knew of each fellow. Single runs, on a shared machine.

| Guess | What the record showed |
|---|---|
| A restart does too much work | The profile was flat. The three scans of the store at a start were 17% of the CPU, and nothing else reached 6%. |
| Writers' retries take the repair's upload | They took a fifth of it, and only after the leases had lapsed. |
| Fellows name different sets, or have data left to copy | Nearly every stuck stretch had a settled set, and its fellows' reports were merely old. A quarter of all polls timed out. |
| Polls are refused for want of upload | They failed as often at peers that were sending next to nothing. |
| **Syncs are slow** | Half of all updates took over a second. With the folders in memory, the same run had 1 partial answer in 39,210, against 11,605 in 47,008. |

The disk was only 40% busy. Linux lets 16 buffered writes be under way at a time, and on a busy machine each also waits for the processor, so 400 peers shared about 9,000 a second.
That is the lab's own doing, but a cheap memory card is no quicker, and the peer should have bent where it broke.

## What was wrong in the peer

Each of these turned a slow moment into a lasting one, and each has a test that fails without its remedy.

| Fault | Remedy |
|---|---|
| A poll waited for the sync under way, so one slow disk cost its neighbours their leases. | The reply stops short of what the store does not show yet. No acknowledgement rests on that. |
| When a pull was refused, the cursor stayed, and every poll listed the same entries again: up to 9 kB each, from the peer that had been too busy. After 15 s the pull also sank to the priority of repair. | The poller remembers the tags. Only an absence makes them a backlog. |
| A newcomer that had copied its first stretch passed for a returning peer, and joined at once if another was stuck. That set then waited minutes for its copy. | It must have been a replica before, or have copied all five. |
| First copies kept every joiner's disk busy without a pause. | They rest after a page that was slow to store. |
| A replica that had dropped a handed-over range fetched it again from each fellow that had not, and threw it away. Two such copies made each other start over, so one range had no lease for two minutes, and 264 writes did not resume. | The summaries go on counting the dropped records. |

| Doubling on 20 cores | Partial answers in the first two minutes | Polls that time out, a second |
|---|--:|--:|
| As it was | 28% | not counted |
| Remembered tags, and the rule for newcomers | 25% | 400 |
| And checkpoints of up to 512 edits | 21% (in 75 s) | 260 |
| And rests, with checkpoints of 256 | 4.6% | 400 |
| And polls that do not wait (the full run, on 32 cores) | not comparable | under 10 |

## The whole run

`run faults --peers 200 --load 20 --for 10m` with the budget, one run of each, on 32 cores. All but the last two shared them with other work for some minutes, and the first for all of its time.

| With | Verdict | Slowest answer | Saved, p50 |
|---|---|--:|--:|
| None of this | Stopped, with nearly every outbox still full | | |
| The first four remedies | 264 writes did not resume | 1.81 s | 9.0 s |
| Moved records in the summaries | 1 answer over 2 s | 2.03 s | 13 s |
| Admissions and pulls left out of a peer's strain; earlier ends in a split | 68 writes did not resume, and 3 posts were out of the audit's reach, under a flag | 1.92 s | 25 s |
| Only spare upload for newcomers | 2 writes did not resume | 1.88 s | 23 s |
| A writer stops short of the mark of strain; moves left out too | **Promises kept** | 1.75 s | 3.3 s |

Once the leases held, what was left was the backlog. Peers with hundreds of pending shards sent a tenth of their budget, because they were yielding to strain. We first blamed the sample: a writer's admissions
always go to the same five peers. Then we blamed newcomers, whose comparisons went as vital. Both were faults, but neither run was faster for the remedy, and single runs cannot tell that from chance. A count of what the
saturated peers were sending gave the cause: the largest part was their own posts. A writer took its budget down to 35%, and flags its answers under 40%, so the backlog was its own strain. It now stops at 48%, though with several threads a burst of rounds can overshoot that.

We did not make writers stop yielding when nobody searches. It would have passed this run, whose searches end before its audit, and done nothing for a real network.

The margin is small. Two minutes after the traffic, 33 peers still had writes pending and 53 were catching up, and the last writes were saved during the audit. The budget also has a price at this load: 9% of answers lack a due post, under a flag, against 4.6% without it.

## Options that lost

| Option | Verdict |
|---|---|
| Checkpoints of 512 edits | With 100 stores at 160 entries a second each, a sync took 7 ms at the median, against 552 with 64. But in the run, twice as many updates took over 5 s, because a checkpoint holds up the commits behind it. 256 is a compromise that was not measured alone. |
| Checkpoints beside the commits | It would hide them altogether, but needs a second log, and a second layer of edits for every reader. Not built. |
| A longer timeout for polls | A poll of a stalled peer would then renew from an older moment, and the eviction of a dead one would start later. Not built. |
| Keep the moved records when they come back | The sets would be equal at once. But each copy makes the neighbours compare again, so they would hand the records to each other for ever. Not built. |
| Put the lab's folders in memory | That hides the fault, and eases the test. |

The remembered tags brought a fault of their own, which the tests with a forging replica caught: one entry dated ahead blocked all behind it. An entry that cannot be taken now drops the tags, and the sets are compared instead.

Long scans now also give way every 256 entries, and the check of a store's pages reuses its buffers. Those two came from reading the profile, and were not measured alone.

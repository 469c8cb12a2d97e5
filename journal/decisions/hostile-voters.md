# Ranges among hostile voters

**Problem.** A range could go on saving nothing after all its sleepers had woken. Four of the storm's six kinds cost a range their votes: forgers, flooders and misleaders are caught, and the silent withhold their copies.
Only one caught liar counted. Among 200,000 members some 530 ranges have three such voters, and 28 have four (computed).

**How we knew.** A probe, which is not kept, printed every voter's history wherever a range had no three writers 25 and 50 s after the waking. Floods were off, to save time.

    murmur-lab run storm --mode virtual --peers 200 --for 45s --seed 3 --load 0.3 --set data=3 --set nat=0% --set sparse=on \
        --set hostile=22% --set sleepers=20% --set event=none --set warmup=30s --set settle=45s

On four seeds, two ranges of 800 never saved again. Both had a misleader, a forger, a flooder and a silent peer among their voters.

## Causes

| Cause | Change | Gain by itself |
|---|---|---|
| A re-formed set has a lease, so it never counted as stuck, and never took on the debts of the stand-ins whose votes it needed. | It owes any set whose replicas it knows. | In its first form, the two ranges saved from 17 s after the waking. |
| A forger's vote was thrown away with its data. | A caught liar's vote counts where it names our set, with the sets that it lists. | From 17 s to 7 s. |
| A silent peer's copy was waited for three times, about 20 s, and meanwhile no liar counted. | One request that goes unanswered ends the wait. | Not measured apart from the next two. |
| A poll that listed an entry which could not be taken was dropped whole, so its false sets were never seen. | Its report is taken, and all is compared. | |
| A lease took three replicas, even a flagged one. | After 15 s five voters renew a replica's lease, and it owes its own set. | Three that sign excuses and deny polls hold a post for 45 to 53 s, where it was for good. |
| A re-formed replica beside two that had gone on could not close its old sets, nor join them without its own vote. | Three replicas' leases give it the voters' leave. | Inferred from a run of 2,000 peers. Only a unit test shows it. |

Six storms with a fifth of the peers hostile, all of those four kinds, had 1,200 ranges. With the first two changes, four ranges were stuck at 50 s. With all, two were, whose sets had five silent or misleading voters.
Two more stopped as late as 35 and 40 s.

[The sweep](mixes-of-liars.md) drew 80 mixes of three or four liars, mostly of those kinds, beside one to three absences. It had 26 members, and re-formed sets were barred from saving. One run each, before and after:

| Site | Liars | Mixes | A write pending | A silent gap |
|---|--:|--:|--:|--:|
| A word | 3 | 24 | 0, 0 | 0, 0 |
| A word | 4 | 16 | 4, 0 | 6, 7 |
| A gate with its author's shard | 3 | 23 | 1, 2 | 1, 1 |
| A gate with its author's shard | 4 | 17 | 4, 6 | 1, 2 |

So gates got no better, and perhaps worse. In those that we read, the honest members had leases and were in doubt for good, and such a gate grants nothing in the period in which it resumed.
We put that at 1 to 2% of runs on 400,000 peers. Lifting the ration for a set that owes itself would also lift it after three old disks, so that was not done. Lanes were not swept.

## Wrong guesses

- **Any group of five voters may renew.** The model refuted it at once: a peer that such a group leaves out drops its debts, and the voters never knew them.
- **Any holder may owe its own set.** A newcomer then joined with part of its window.
- **A re-formed set may owe anything after 15 s.** An independent, model-run test then had one voter flag a range for a day, by listing strangers.
  Three of its six cases still fail in 16 of 36 runs, and did in 14 before any of these changes. A fourth fails in 2 of 20, and was not counted before. The likely cause is the older rule by which a peer that is stuck for 40 s owes anything.
- **A liar that invents sets may vote too.** One in 24 of its sets is in ring order by chance, and those came to be owed.
- The new renewal saves the table in mid-trial. A repeated claim waited for that sync, and an honest gate with a slow disk was convicted. Such a claim is now answered from what is on disk.

## An eviction that lost its votes

On 400,000 peers, one range with no hostile member saved nothing for 39 s. By its members' duties, five neighbours had evicted a member as it thawed from a stall of 10 s, and the others had not.
A late answer to a probe wiped the votes from an eviction that had already been made, and a member refutes only one that has votes. That is mended.
It is the likely cause and no more: in small networks, over 1,000 such thaws left views apart for 8 s at most.

## A gate with a backlog

In the same run 782 posts waited for a gate's upload, for 35 s at the median. To imitate it, 600 strangers posted at 25 a second through one gate whose members had 200 kbit/s, and three of those stalled at the start.
A member then sent about 3,600 replies to admissions, six for each post.

| Tried | Outcome |
|---|---|
| Rank claims as writes are ranked | No gain at 150 kbit/s, and 13 s for 11 at the median at 300. Not kept. |
| No appeal to a neighbour that is known to be short of upload | One member's replies to appeals fell from 2,300 to 450, and the median from 24–26 s to 19–24 s, in three runs each. The slowest stayed near 50 s. Kept. |

What is left is repeated rounds, and the checks that three signers make among themselves.

# A flood of stray profiles kept a range from saving

**Fixed** for new profiles, and [open](#what-is-left) for other records. **Found by** a storm on 100,000 peers (a61ae365, seed 9611). We have not run that storm again.

**How it showed.** One range of 50,000 had no quorum for writes from 8 s to the end, 65 s after the traffic, and 44 writes stayed pending.
Its five replicas were honest and awake, and named one set. They often had not heard each other's polls for 20 s, and had finished no copy of each other.
That build had every fix of [the busy range](busy-range-loses-every-lease.md).

## Cause

The run's summary has the store of the range's first replica:

| Time | −20 s | −10 s | 20 s | 50 s | 80 s | 110 s |
|---|--:|--:|--:|--:|--:|--:|
| Entries | 3,142 | 11,811 | 35,423 | 51,927 | 88,800 | 126,226 |

The growth began 20 s before the traffic, and was 1,240 entries a second after the traffic's end at 45 s. They had 165 bytes each, where the earlier ones had 370.
During the traffic the replica sent about 55 kB a second for membership, which includes polls, and 25 kB of copies. The new entries alone are 200 kB a second, and its budget is 100.

The run kept no records, so it is an inference that these were the flooders' profiles. Nothing else in the lab writes such small records at that rate without traffic.
A flooder makes a new identity every 120 ms, so the rate is that of 150 of the 834. Each picks a false home or a card's shard from what its coalition was lately asked for, and keeps to it for nine minutes.
Early in a run there are few to pick from. So the flood on one range grows with the network.

A profile fits any shard of people, since a rename is written under the old names. The rate binds each identity, and nothing bound what one replica took from all of them.
It stores a record even without a lease or room for the answer. Receiving costs it no upload, but its fellows have no lease until they have read its log and copied everything.

**What it was not.** The 180,000 log lines "a neighbour's reply gets no further" all name a flooder as the neighbour. They are its endless summaries, and none is from this range's replicas.

## A small network that does the same

Forty members in virtual time, of which eight write 320 new identities' profiles a second to a card's shard. Nobody naps or stalls. There is one run for each cell.

| The holders' upload | Before | After |
|---|---|---|
| 200 kbit/s | Three to five replicas have leases, and a post is saved | Not run |
| 140 kbit/s | None has a lease 16 s into the samples, and a post is not saved in 10 s | All five have one by then, and it is saved |
| 100 kbit/s | None has one after 10 s, and a post is not saved | Three or more at 7 samples of 8, and it is saved |

The first row is the storm's ratio of flood to upload. It only just holds, as replicas pass the entries down a chain. The storm's replicas also had readers and three stalls.

## Fix

A *stray* is a profile that neither names its shard nor replaces a version there. A replica takes five a second after a burst of 100, so that a range takes as many as a home takes posts. It refuses the rest as busy, before it looks up any signer.
Only admitted ones are charged, and a summons is exempt. The pace is the peer's and not a shard's, since anybody can name any number of false homes in one range.

**Test.** `TestAFloodOfStrayProfilesLeavesTheirRangeSaving` is the last row. Three replicas had leases for 10 s of 10 in three runs, and for 0, 0 and 1 s without the fix.

**Cost.** A rename or removal is a stray at a replica that lacks the old version. A quorum holds any version that was saved, so that matters only after a loss, or if the old one was still pending.
Such a write waits while that replica is flooded, or takes over 100 of them at once. We have not measured that. The flood's 25 profiles a second still fill disks.

## Under a real name

Flooders that write under a name that their profiles do have were not paced, and did the same: three replicas had leases for 0, 2 and 3 s of 10.
A fixed pace would be wrong there, as honest crowds send the same. So a second one holds only while the replica is short of upload, and goes with its budget.

| Profiles a second at the usual budget | Seconds of 10 with three leases, on seeds 1 to 4 |
|---|---|
| 60, as for a lane, while short | 4, 10, 4, 5 |
| 60 at any time | 10, 10, 10, 7 |
| **25, as for a home, while short** | 10 on all |

It spares a profile that replaces a version, so no removal waits for it. Three renames a second among seven peers ran just as before, to the write, on two seeds.

**Test.** `TestAFloodOfProfilesUnderOneNameLeavesItsRangeAQuorum`, which was the expected failure.

**Cost.** While a replica is flooded, an honest new name in any of its ranges waits its chance among the flood's. We have not measured that.

## What is left

Posts under a hundred words of one range do the same, and no word has enough of them to get lanes. Three replicas have leases for 1 or 2 s of 10 (`TestKnownBugAFloodOfPostsUnderManyWordsStopsTheirRange`).
Tombstones and new versions of profiles probably do it too. The storm's flooders write none of these in bulk.

**Tried: back pressure.** The same pace for records of every kind, while the replica is short of upload and its lease there is in need. The flooded range then had leases for 10, 10, 6 and 10 s.
But an honest busy range looks the same after a nap, and what writers send is its cheapest way to catch up. `TestABusyRangeGoesOnSavingAfterThreeNaps` failed on one seed of three, and `TestABusySetThatLosesTwoReplicasGoesOnSaving` on another.
[Storing nothing without a lease](busy-range-loses-every-lease.md#copies-that-were-logged-as-spans) had failed in the same way.

**The next to try** is a window. The flood is dear because each record reaches one replica, and an honest one reaches three or five. A replica sees that in its fellows' logs, a beat later.
It would take only so many records that no two fellows have listed yet, and halve that number while they grow old. A fixed number will not do: by arithmetic, one that keeps this flood's leases holds an honest range to about 100 posts a second.

**Tried again: the profiles' pace for everything.** This time it held whenever the replica was short of upload, whatever its lease, for any record that it lacked. That is a change of two lines.

| On seeds 1 to 3 | Result |
|---|---|
| The flood, in five tries each | Three replicas had leases for 10 s of 10 in 14 runs, and for 8 s in one |
| `TestABusySetThatLosesTwoReplicasGoesOnSaving` | Failed on all: 9, 19 and 3 of the last 600 posts were saved at once |
| `TestABusyRangeGoesOnSavingAfterThreeNaps` | Failed on all: about 1,750 posts were pending, and 83 to 259 were saved in the last 20 s |

It was not kept. It trades an attack for an ordinary fault, since an honest busy range is short of upload too. No rule that looks only at a replica's own load tells them apart.

Partly replaced by [admission](admission.md): the offer that went ahead.

# A publish in three round trips

**Problem.** A post took 570 ms to save in a calm cold network and 740 to 830 ms in the storm, against an aim of 400. It made
five round trips in a row: find the author's replicas, ask the first, ask the rest, write, and each term replica's lookup
of the signers. It then waited for the slowest of some 15 shards.

The second trip now happens only in a rush of claims ([admission.md](admission.md#races-for-a-slot)). This page is about the last.

## Hiding the lookup of the signers

| Option | Verdict |
|---|---|
| Judge signers by how near they are | Built earlier, and cheap to fake ([admission.md](admission.md)). |
| Acknowledge first, and look up afterwards | A stale or lying contact could then unsave a saved post. Not built. |
| One replica looks up for its fellows | A round trip more, and a stall at that one holds the shard. Not built. |
| Every peer keeps 8 bytes of every member | An estimated 1.4 kbit/s against 7.7 for the lookups, but it grows with the network. Not built. |
| Send the text ahead, and the signatures later | An estimated 5% fewer bytes than offers, but replicas would hold strangers' unadmitted posts. Not built. |
| **Send an offer ahead, naming the likely signers** | Kept (a7cc62a) until [gates](admission.md#gates) made it needless. About 290 bytes for each replica, or 14% of a post's cost. |

The offer leaves as soon as the term's route and the author's are both in, so the replica's lookup runs beside the admission.
It also finds hand-overs a round trip sooner, and is what a retry sends in place of the record.

    murmur-lab run calm --mode virtual --peers 600 --load 1 --for 1m --set cold=on --set data=10 --posts posts.jsonl.gz

gave a p50 of 362 to 386 ms on three seeds, where it had been 543 on one (with invented posts).

## Waiting for the slowest of fifteen

In the storm one contact in five is silent. With two asked for each term, both are silent for some term of every second post; with
two judges for each replica, a shard has three slow replicas one time in six. Early lookups therefore asked three, until [bytes mattered more](admission.md#where-the-bytes-went-next). On three storms of
500 peers that took p50 from 495, 475 and 507 ms to 471, 433 and 472.

The writes of one post fill a 5 Mbit/s link for over 100 ms. Those for each shard's three quickest replicas are queued first.

Sending to the farthest replicas first, so that all replies arrive together, gained nothing: p50 385 ms against 386 twice, on 400 cold peers in virtual time.

## Retries

Pauses once grew with a write's age, to 20 s, to spare a swamped shard ([overload.md](overload.md)). That also left a post lying for 20 s after a stall had ended, which
a test met in one run of four. They now grow beyond 4 s only if a replica of the last round was busy or short of upload, or none answered.
That took in a round that was called off for want of an admission, so a post that had waited for its rate lay up to 20 s more (schedule 766). Only a real try counts now.

## A delete that overtook its post

A check by a second harness found a post that outlived its delete. It was pending on one device, because the author's replicas were away, and was deleted from another. That
delete was pending too, came through first, met no post and ended, and nobody was told. Signing tombstones for unknown posts would let an author fill shards.
A first remedy went on asking for a minute (3da08c4). Such a tombstone now [takes a slot](pending-writes.md#a-delete-that-overtakes-its-post).

## A name that outlived a split

One identity renamed on both sides of a split, and after the heal its older name was still found (`run cuts --seed 42`). Only the author's first three replicas cleared a displaced
version's shards. The older version lay on other holders, which copied the later one over it and told nobody. Now every holder takes the duty on. Seven deliveries for
each delete would be dear, so those beyond the first three ask whether these have it too, and then drop it.

## The slowest 1% among hostile peers

`hostile` missed the 2 s until findable on two seeds, by 0.1 and 0.2 s. That figure is the second or third slowest of about 200 probes, so we timed every term of
4,400 posts in place of those (200 peers, virtual time, `data=20`). The p99 was 1.0 s on seed 302 and 1.6 s on 303. With 0.3% over 2 s, two or three slow probes come by chance in some runs.

| Wait of the slowest 1% | Seed 302 | Seed 303 |
|---|--:|--:|
| For the writer's own upload: a post of 200 to 340 kB, one that is in line behind it, or a busy replica's | 85% | 24% |
| For an admission. On seed 303 one in twenty took 0.9 s or more, which fits [checked signatures](admission.md) | 8% | 76% |

| Seed 302 | p99, ms | Over 2 s |
|---|--:|--:|
| Oldest first | 1,016 | 0.36% |
| **A post's place in line is when it could have been sent in full** | 891 | 0.26% |
| Also saving the assured share for when the budget is low | 823 | 0.20% |

The last was left out: it lets one post take the bucket down to where searches are refused. A long post can be passed only for as long as it takes to send, so none starves.
In the storm at ten times the rates (seeds 72 to 74) the order made no difference beyond that between reruns. On seed 72 nine tenths of that tail waited for an admission or a retry.

## What is left

A trace of failed rounds in the storm showed no fault of the writer. Each had three of five replicas frozen, asleep and not yet
replaced, or hostile; or a set that had to be re-formed because three had gone within seconds. With 8% of replicas silent, some shard of one post in
fifteen has three. Counting standbys would hide that, but a write's quorum must lie within one named set.

A second trace, of 3,165 posts among 2,000 peers, had 208 over 2 s, where the target allows 158. Of those, 21 had waited that long for their admission, and 32 others had 40 terms or more.
The rest, as far as we sampled them, waited for one shard. The median was 389 ms for posts of under 15 terms and 455 ms for those of 15 to 24, and an admission took 182 ms. No change to the writer
promised to meet either target, so none was tried.

A post of 70 terms takes 270 KB even on three replicas, which is 3 s of a peer's budget. Only fewer terms would help.

# Why posts were slow on 100,000 peers

## The problem

On 100,000 peers 22% of posts took over 2 s. The lab said that 2,628 were not yet admitted by then, and that 3,092 had a shard with no known replica.
A post made 125 lookups. So we suspected the gates, and lookups through sparse tables.

**Both guesses were wrong, and so were the labels.** A receipt named a shard's replicas only once one had acknowledged, and a post that waited for its author's shard looked like one that waited for its gate.
Receipts now name their obstacles. In the next run, of 98,235 posts, some 300 waited for contacts alone, 1,554 for a gate, and over 8,000 for a lane or home that was short of upload.

Figures are in virtual time unless they say otherwise.

## Gates bear their load

Computed for 5,000 posts a second on 200,000 members. At a quarter of the size, the gate's rows are a quarter.

| Who | Work | A second | kbit/s |
|---|---|--:|--:|
| A gate's replica | Rulings of 155 bytes | 20 to 30 | 25 to 37 |
| | Its part of the standbys' copies, and tags in polls | | 25 |
| Each of a gate's 1,340 contacts | Lookups of the gate | 0.08 | 0.2 |
| Each member | Lists of signers, which lapse after an hour | 0.3 | 1 |

We then sent every author of 200 peers to one gate, with 20 posts a second for 150 s, in the storm. Of 12,000 admissions on four seeds, 0.7% took over 2 s, which is what any set does.
On 400 peers with all 256 gates, 1.8% of posts had the label "not yet admitted", against 2.6% on 100,000. So the gates stay as they are.

The 125 lookups are not the gates' either. A shard takes about five calls where a fifth of the contacts are silent, and a post has 19 shards and some five lanes.

## Acknowledgements first

Acknowledgements and the copies that fellows pull had one share, and copies could overdraw it. A standby pulls 3 s of a lane's posts at once, which is 45 kB, and the replica then ignored writers until that was repaid.
Each write that it ignored saved it 100 bytes, and cost a fellow a copy of 250. That fed on itself wherever reads left the share only its weight.

`TestHoldersThatAreSwampedWithReadsSaveALanesPosts` asks seven holders for twice the pages that they can send, and stalls one for 4.5 s. One run each:

| Posts over 2 s (pages served) | 60 posts a second | 120 | 240 |
|---|--:|--:|--:|
| One share, of weight 14 | 10% (2,230) | 67% (1,863) | |
| One share, of weight 30 | 5% (2,232) | 23% (1,839) | |
| Two shares, 14 and 14 | 0 (2,253) | 0 (1,962) | 30% (1,506) |
| 24 and 24 | 0 (2,245) | 0 (1,990) | 11% (1,443) |
| **18 and 36** | | 0 (1,975) | 31% (1,379) |
| 24 and 40 | | | 2% (1,394) |
| 24 and 48 | 0 (2,241) | 0 (1,982) | |

Readers lose nothing at a lane's rate, since fewer copies are made. Copying has the greater weight so that a swamped set can still pass on what it takes.
With 24 for acknowledgements, a flood of writes left repair less than its test allows.

## A fellow delivers

We traced every round of over 1.5 s in three storms. About three in five had a replica that ignores writes or invents hand-overs, beside two that were stalled, asleep or without a lease.
Appeals would have served those, but began after 7.5 s, and never for a false hand-over.

[The early appeal](../decisions/quicker-posts.md#the-early-appeal) had failed on its cost. This one needs no lookup, since a replica that has answered delivers it, and that has one out to each fellow at a time. It seeks no precedent, so an honest replica without a lease is not tried.

    murmur-lab run storm --mode virtual --peers 400 --load 1.2 --for 100s --seed S --posts FILE --set data=12 --set warmup=40s --set lead-in=5s

These runs made a twentieth of the searches. The times are the writer's own, over 2,650 posts of seeds 1 to 4.

| | p50, ms | p90 | p95 | Over 2 s | kB a post | A fellow of three frozen replicas, at 40 posts a second |
|---|--:|--:|--:|--:|--:|--:|
| Before | 564 | 2,764 | 5,467 | 12.0% | 143 | |
| The early appeal | | | | | | 55 to 78 kB/s |
| **A fellow delivers** | 560 | 1,611 | 3,465 | 8.3% | 143 | 9 kB/s |

The gain rests on the lab's liars serving a summons. One that ignores it is banned instead, and one that signs an excuse gains the time that it had before.

**It cost long posts on thin links.** Ten of them at 512 kbit/s went from 14.4 s and 620 kB to 17.7 s and 810 kB, and missed their test's 20 s on 18 of 120 seeds. Replicas that copy from a seed are late by design, and each appeal carried the whole record.
A round with a seed now enlists nobody, which gives the former figures and no miss on 120 seeds. Enlisting only with spare upload gained nothing, since that judges the budget and not the link.
The same posts took 10.5 s before 481ff77c. That step was not traced.

## Strained writers

A writer that saw an eighth of its answers flagged did not look its terms up beside the admission, and made no early appeal. Its rounds yield only from a fifth on, and its first 32 not at all, so that saved nothing.
It also paid for a round at a home that a hint then skipped. Those three went together.

    murmur-lab run storm --mode virtual --peers 200 --load 10 --for 40s --seed S --posts FILE --set data=20 --set warmup=20s --set lead-in=5s

| Seeds 1, 2 and 3, each row adding to the last | Saved, p50, ms | Over 2 s, % | Searches, p99, ms |
|---|--:|--:|--:|
| Before | 772, 678 | 15.0, 4.6 | 445, 425 |
| Two shares, and a fellow delivers | 766, 665, 739 | 12.5, 4.2, 17.8 | 466, 407, 528 |
| **A strained writer looks ahead** | 643, 571, 636 | 12.1, 2.6, 16.1 | 482, 440, 507 |
| Twice the burst for a peer's own posts: not kept | 624, 556, 625 | 10.3, 1.9, 17.1 | 479, 438, 543 |

A home's lookup also ends once two contacts name the same lanes. That should save two calls for each such term. These runs have no lanes, so it was not measured.

## Draining a backlog

We froze three of the swamped holders for 8 s, under 100 posts a second from 900 writers for 35 s. One run each. With 60 a second the kept change gains next to nothing.

| | p90, s | p99, s | |
|---|--:|--:|---|
| As it was | 15.0 | 23.0 | |
| **A retry writes at once, with no offer** | 11.2 | 17.0 | Kept where the writer has upload to spare. A replica that lacks the post answers once, not twice. |
| Pauses of at most 4 s, not 20 | 13.2 | 20.2 | The long pauses protect replicas from one writer's backlog |
| No appeals but the early ones | 11.2 | 17.2 | Bans rest on the later ones |
| A weight of 12 for writers' lookups, not 5 | 14.7 | 22.5 | No gain |

We also paused only if a replica that had *not* served was short of upload. At ten times the load that gained nothing: 11.7 and 17.3% over 2 s, against 10.1 and 16.4.

## On 100,000 peers

These are real sockets on a slowed clock. The second run has another seed and much other work besides the two shares and the fellow's delivery, and lacks the last two changes.

| | p50, ms | p95, s | p99, s | p99.9, s | kB a post |
|---|--:|--:|--:|--:|--:|
| Before | 872 | 16.8 | 38.9 | 60.9 | 156 |
| After | 787 | 4.7 | 12.9 | 51.0 | 148 |

## What is left

**Every target for posts is still missed.**

- One lane of "the" held 486 posts for over 10 s, and some for a minute, though no set was stuck for so long. We did not find out why.
- About 2% of posts wait for their own peer's turn, with no replica late.
- Three of five replicas are stalled, asleep or without a lease for 3% of posts or more. No writer can shorten that.
- The median needs [two round trips](../decisions/quicker-posts.md#two-round-trips-not-built), which are still not safe, and would not reach 400 ms alone.
- Five writes with four signatures, and the lookups, are 110 kB by themselves.

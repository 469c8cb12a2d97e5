# A lab that holds 400,000 peers

**Problem.** Each machine drafted every past post to find its share, and `merge` held every post and answer in one process. Scaled from measured parts, the full past would have taken each machine
over an hour and 60 GB, and the merge 220 GB.

## The past

A long list hands its ranges to shards anywhere on the ring, and their bounds depend on the whole list. So a machine cannot simply skip the terms whose homes are elsewhere.

| Option | Verdict |
|---|---|
| Keep random times, and sort each long list | Two billion postings to sort on every machine. Not built. |
| One machine lays everything out and sends it | Hundreds of gigabytes through one machine. Not built. |
| Number posts in order of time, and take the texts in turn | Chosen. The i-th posting of a term is one division away, so a range's bound is a binary search. |

Laying out 150 million posts now takes 111 s of CPU, about half of it for two million authors' keys. The price is that a post's mentions repeat with its text, and that no two past posts have the same time.

## Checking

An answer is judged against every machine's writes, but against no other machine's answers. So machines swap writes, without the shards of their receipts, and check their own.
Tests hold that to one checker's verdicts, and the described past to the same posts written out, on histories with many wrong answers. A violation now names a post's replicas only if it was published on the same machine.

## What the machines taught

All on 8 machines with 20,000 peers, slowed 5 times, one run each.

| Change | CPU in use | A packet's mean wait for its machine |
|---|--:|--:|
| None | 71% | 14 ms |
| Bundles of packets, and a collector that leaves idle cores alone | 65% | 9 ms |
| An earlier collection with half the cores, and `GOMAXPROCS=16` (one of the machines) | 62% | under 1 ms |

The machines' virtual network took 1 core of 8 before bundles, and a fifth of one after. We had expected that to end the starvation. It did not: packets were on time, but for a second or two at each garbage collection.
Of the settings tried side by side, the last row's was the best. It was not enough for heaps of 16 GB, where 2.7% and 5.8% of packets still waited 20 ms. Next we would stop the clock on all machines at once while they collect.

Two faults of the lab showed only at 100,000 peers. The checker counted posts that came after a search in its depth, and so classed nearly every search for the hot tag as deep (6d94f9a).
And the clock sped up just as all sleepers woke, while the last searches were still timed (e1f37e9). Both large runs had that second fault.

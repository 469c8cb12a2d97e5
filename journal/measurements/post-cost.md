# What a post costs, and how near that is to the floor

**Problem.** After [gates](../decisions/admission.md#gates) a post cost 88 kB and 299 packets, against aims of 70 and 270. It was saved in 441 ms, against 400, and one of 140 Chinese characters in 3 s or more, against 2.
Its pass also rested on cryptography of our own making.

Figures are in virtual time, one run each. *Calm* is the command of [the ledger](../../docs/verify/performance.md#without-faults), seed 1. *Naps* is
`calm --peers 600 --load 2 --for 50s` with `cold=on`, `data=5`, `sleepers=15%`, `stalls=5%` and `warmup=30s`. Differences under 5 ms or 0.5 kB are noise.

## Plain signatures

The pass had four Ed25519 signatures half-aggregated, by a published scheme and our own code.

| Option | Signatures in a write | Verdict |
|---|--:|---|
| Half-aggregation | 160 bytes | No library keeps it. Removed in 856a14f. |
| BLS, from a library | 48 | A pairing at each of 77 replicas, about 100 ms of CPU a post (estimated), where the whole post took 145. Every member would need a second key. Not built. |
| A threshold key for each gate | 64 | It must be dealt again whenever a gate's set changes, which is every two minutes. Not built. |
| Three signatures of a fixed trio, and checked ones otherwise | 192 | In the storm a quarter of the posts would take the slow path. Not built. |
| Three, once each signer has heard from its fellows | 192 | Saves 3 kB for 20 more packets and half a round trip (computed). Not built. |
| **Four plain signatures** | 256 | Kept. |

The price is 96 bytes a write: **8.1 kB a post** (88.4 to 96.4), and 11 ms, since the writes take longer to leave.

## The floor

A post has about 16 shards, and its record is about 209 bytes. Computed, for one shard:

| | Bytes | Packets |
|---|--:|--:|
| A write: headers and seal 103, set and shard 28, record 209, pass 291. Its acknowledgement 77 | 708 | 2 |
| Two lookups, one of them brief | 760 | 4 |
| A copy, with no call of its own | 220 | 0 |

| Replicas written to | A post, with its admission |
|--:|--:|
| **5** | 80 kB and 241 packets |
| 4 | 72 kB and 209 |
| 3 | 64 kB and 177 |

So 70 kB takes three writes a shard, with nothing lost or hedged. That [cost 83 ms in the calm](../decisions/admission.md#where-the-bytes-went-next), a fourth replica must be asked anyway
in case three are hostile, and the storing peers, who are the ones that run short, would send more copies. We kept five. Only fewer terms would meet the aim, such as one stream for the commonest words.

Three round trips are the floor in time: the gate's lookup, the admission and the writes. Each waits for the slower of several, and the writes hold a link of 5 Mbit/s for 90 ms.
Remembering the gate's replicas would not gain a trip, because the terms' lookups with their hedges take as long as the first two.

## Each change by itself

| Change | Gain | Price |
|---|---|---|
| The author's shard [no longer comes first](../decisions/admission.md#a-post-and-its-delete) (27cb00b, 611d39b) | Calm 441 to 350 ms | Its probe: 1.1 kB, and 2 ms with naps |
| The second contact sends a hash of the replicas (9266516) | 4.4 kB, calm or with naps | With naps 9 ms, and 10 packets |
| The gate gets the claim without the record (ca0457a) | 1.0 kB, and a gate sees no text | None |
| The gate is looked up as a search would (276ab5d) | With naps 7 ms | 0.5 kB |
| A lane is looked up beside the admission (276ab5d) | A round trip for a hot term (not measured) | None |
| A delete stops asking replicas that are in doubt every 200 ms (27cb00b) | Up to 175 kbit/s at a peer with a backlog (computed) | None |

| Tried, with naps, and not kept | Result |
|---|---|
| Quick contacts for every term | 7 ms sooner, for 1.3 kB and more load on the peers that searches favour |
| One hedge for a silent first contact, in place of asking the brief one again (c8ad1aa) | No clear difference: a storm's median was 451 ms, and 448 without. We kept the one whose hedge is known to be awake. |
| Asking the brief contact again a little sooner | Nothing |

## Long posts

A post of 141 shards left its device three times for each, 365 kB in all, which the upload budget stretches over seconds. It now goes to one *seed* a shard, and offers tell the others to copy it from there.
They acknowledge for themselves, so nothing needs signing, and a seed that lies or is silent only costs the wait. The figures are medians of 15 to 30 such posts among 600 cold peers.

| | Saved |
|---|--:|
| Three writes a shard | 4.0 s |
| Seeds (a1833d8) | 2.6 s |
| The same under the [scheduler](../../docs/design/overload.md) | 2.17 s |
| Its lookups beside the admission, while the upload is idle | 1.95 s |
| Those at the pace of the link, so that none is hedged before it has left, and the author's shard not thrifty (f2c6477) | 1.87 s |

All peers together send about a tenth more for it, and the storing ones half as much again. So only a post that would outlast its caller's 2 s uses seeds.

Among five peers, seeds at first made 500 characters slower: 10 to 12 s. Each shard's spare replicas copied 1.6 kB that they already had from another term. Such a replica now always gets an offer, and the post takes 4 s.

## The outcome

**The aims for bytes, packets and the storm's median are missed.** Plain signatures took back what the rest had gained in bytes. These runs also hold other changes of the same day, and no tuning used the storms' seeds.

    murmur-lab run storm --mode virtual --peers 600 --seed S --for 90s --set data=30 --set warmup=40s --set settle=45s --posts posts.jsonl.gz

| | bd3a942 | f593769 | Aim |
|---|--:|--:|--:|
| Calm: kB and packets | 88.1, 299 | 90.2, 317 | 70, 270 |
| Calm: saved, p50, ms | 441 | 368 | |
| Storm 11: saved, p50 / p95, ms | 513 / 3,516 | 465 / 3,516 | 400 / 2,000 |
| Storm 12 | 529 / 1,891 | 470 / 1,946 | |
| Storms: kB a post | 141, 136 | 143, 146 | |

A wait over 2 s is seen only at the lab's next poll, which is why two runs can give the same p95.

## The tail

In a storm of 600 peers, 59 of 840 first tries took over 2 s, where the aim allows 42. Five had waited for their admission and eight were long. Most of the others waited for one shard that had three silent replicas, or no lease.
That is [as it was](../decisions/publishing.md#what-is-left), and is no work of the writer's.

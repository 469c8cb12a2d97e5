# A cheaper call

**Problem.** Over half of the storm's CPU was the overhead of about eleven calls a second a peer. A profile (`run storm --profile`) was flat, but for key agreement at 10%.

    GOMAXPROCS=8 murmur-lab run storm --peers 600 --seed 7 --for 40s --posts posts.jsonl.gz --set warmup=10s --set lead-in=5s --set settle=2s

That ran three times in turn on an otherwise idle machine, before posts were admitted at gates. The ranges overlap, so the gain is somewhere around a tenth to a fifth.

| | Before (8be5621) | After (6453d6c) | Medians |
|---|--:|--:|--:|
| CPU of a peer during the traffic, ms a second | 7.68, 6.68, 7.46 | 6.01, 6.94, 6.14 | 0.82 |
| CPU of the whole run, loading included, s | 442, 351, 385 | 342, 366, 345 | 0.90 |

| Change | Gain | Price |
|---|---|---|
| Pings, lookups, digests and polls run on the goroutine that reads the socket | No new goroutine or stack for over half of all calls. A call on loopback takes 63 µs for 71. | They hold up the socket while they wait for a mutex. One that must wait for more is run again on its own. |
| X25519 multiplies on the Edwards curve, where the library has vector code. The keys come from one hash each and not from HKDF. | A new pair takes about 40 µs, and 43 fewer allocations. Its share of the profile halved. | A test must show that the secret is the standard one. |
| Huffman codes in place of deflate in repair | 21 µs a reply for 1.1 ms, and no megabyte of garbage | 7% more bytes in fetched replies |
| A caller waits on two channels and not four, and plans its datagrams in place | Two allocations of 23 | |
| A renewal looks only at open offers of hand-overs | It was 3.5% of a storm of 800 peers, whose hostile members leave thousands of settled ones. | Those are forgotten up to 30 s later. |
| The first sample of a store finds each post's terms once, not twice | 1% of a short run | |

## Not done

- **A larger cache of pair keys.** At full size, 16,384 secrets would spare an estimated three agreements a second. That is now 0.13 ms, for over a megabyte of a peer's twelve. A cold run forgets keys on purpose, so the lab could not show the gain.
- **Checking copied records only when they are served.** It is 3% of the profile, and would let a neighbour plant junk.
- **Checking signatures in batches.** A batch accepts some that a single check refuses, and peers must agree on what is valid.
- **Encoding by hand.** CBOR is 6% of the profile, and every message would be written twice. The second pass makes a plan for each type instead.

What remains has no peak: the socket 8%, the scheduler 9%, allocation 6%, summing a store for its first comparison 7%, agreements 5% and signature checks 5%.

## The second pass

The storm was still at 0.95 of the first release. [The lab's own share](../decisions/lab-links.md#the-labs-share-of-a-packed-run) went first, and [naps in full tables](../decisions/routing.md#naps-in-full-tables) have their own entry.
The machine was shared and the same build varied by 40%, so a gain here is a row of the profile, from runs side by side unless stated.

    GOMAXPROCS=4 murmur-lab run storm --peers 400 --seed 732 --for 60s --profile --posts posts.jsonl.gz --set data=30 --set warmup=30s --set settle=20s

| Change | Gain by itself | Price |
|---|---|---|
| A post's entry keeps the four bytes of its sum that its id lacks | Summing stores, 15.1 s to 7.9 of 197 (300 peers with full stores, one run after the other) | A new format of the store |
| `internal/codec` makes a plan for each type | 8.0 s to 5.7 of 106. We had expected a third of the time, but a warm round trip takes only a quarter less. | A decoder of our own on strangers' bytes, fuzzed against the library |
| X25519 from cloudflare/circl | 27 µs for 45 in a loop, before 3 to check that the key is on the curve. In the profile, about a tenth less against signature checks. | A dependency, with assembly only for amd64 |
| Reports that repeat the last wait for the rest of their beat | Leasing, 5.4 s to 4.1 of 106 | A calm lease is renewed up to a round trip later. A first version also waited while a hand-over was on offer, and a liar's were then taken as overdue. |
| A whole peer's census asks for the votes that it lacks, and does not double | 1.84 calls a second for 2.15 | Near the bound of 28% it takes more waves. |
| Sessions and exchanges are linked in place, with eviction by second chance | Too small to show | |

### The roofline

A peer of that run makes ten calls and sends 25 packets a second.

| ms of CPU a second | | |
|---|--:|---|
| Key agreements | 0.24 | About six, since the run is cold |
| Signature checks | 0.16 | |
| Reading and writing the store | 0.16 | With the handlers around it |
| Sealing | 0.03 | |
| **What the protocol needs** | **0.6** | |
| Transport, encoding, scheduler, stacks and collector | 0.7 | |
| Leases, polls, membership and lookups | 0.4 | |
| Searching and publishing | 0.1 | |
| Summing and sampling a store | 0.2 | Mostly at the start |
| The lab and its hostile peers | 0.35 | |
| **All** | **2.35** | The whole run's shares, scaled to the traffic's figure |

Outside cryptography no function has 3%. The time goes to the first touch of a map, a lock or a new object, since a peer's memory has left the cache by its next packet. So the cost follows the number of calls, at about
230 µs each. Posts now make half as many as in the first release, but its census made about one a second where today's makes two.

On 32 idle cores the whole storm then took [0.57 of the release's CPU](../replaced/earlier-figures.md#the-cost-of-a-search-and-of-the-storm), and 0.92 of the old peer's under one lab. For that comparison 8babb87 was given
today's `simnet`, loader and huge pages.

### Not done

- **One exchange for both directions of a poll.** It would spare 0.75 of the ten calls, which are the cheapest since they need no agreement: an estimated 3% of the CPU, and 2.5 kbit/s of a storing peer.
  But a report that comes with a request must be dated by its sender, and the lease rests on that date. Not built.
- **Calls without goroutines.** Stacks and the scheduler are 10%, of which perhaps half would go. Every caller would become a callback.
- **A census every 9 s.** A stall of 10 s could then outlast the standing.

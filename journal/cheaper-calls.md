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
- **Encoding by hand.** CBOR is 6% of the profile, and every message would be written twice.

What remains has no peak: the socket 8%, the scheduler 9%, allocation 6%, summing a store for its first comparison 7%, agreements 5% and signature checks 5%.

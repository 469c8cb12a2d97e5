# Checking an admission

## The problem

No term shard sees all of an author's posts, so the author's own five replicas count them, and their
signatures let a post into the term shards. A term replica can verify the signatures, but it is far from the
author's shard and does not know who the replicas are. If it took any three keys, a client would sign its own
admissions: with the check taken out, the lab's modified client saves 24 posts of 24 at a rate of 4.

## Who signed: options, measured

- **Nearness.** A signer's place must lie within 20 mean gaps behind the author's shard. It asks nobody. With
  fewer gaps honest sets fail: the fifth replica is further than 20 once in 60,000 times (computed). Commit
  f628e1a, on the branch `tried/admission-by-nearness`.
- **Lookup, one yes.** The replica asks a contact whose table covers the author's shard whether the signers
  are among the first eight members there. One yes is enough.
- **Lookup, by majority.** The same, but two of three contacts must agree. A replica whose own table covers
  the shard and says no is overruled only by three of that shard's five.

Each is one run, in virtual time, of 463 timed publishes on the storm's links. All three have the same base,
the parent of f628e1a.

    murmur-lab run calm --mode virtual --peers 600 --load 1 --for 60s --set data=5 --set idle=0s --set cold=on

| | until saved: p50 | p95 | p99 | bytes a post, all peers | added |
|---|--:|--:|--:|--:|--:|
| nearness | 448 ms | 682 ms | 820 ms | 130 KB | nothing |
| lookup, one yes | 535 ms | 765 ms | 932 ms | 168 KB | 87 ms, 38 KB |
| **lookup, by majority** | 543 ms | 799 ms | 977 ms | 186 KB | 95 ms, 56 KB |

Every replica of every term asks, which is where the bytes go. At this size some replicas cover the author's
shard themselves and ask nobody, so a large network pays somewhat more.

## What it takes to cheat each

`BenchmarkFakeNearness`, in f628e1a, draws keys until three that are not members lie near an author's shard.
The counts are means of 20 trials. Each key also needs its proof of work, which is 16,384 tries, and times
are computed from the 14.5 µs that an ordinary try takes on one core; a purpose-built search is at least five
times as quick.

| storing peers | a given author: keys | tries | time | any author: keys | tries | time |
|--:|--:|--:|--:|--:|--:|--:|
| 1,000 | 139 | 2.3 million | 33 s | 32 | 0.5 million | 8 s |
| 200,000 | 24,000 | 390 million | 95 min | 1,600 | 26 million | 6 min |

A spammer does not care which identity is free of the rate, so every key is a candidate both as signer and as
author, and the right-hand columns apply. The cost grows only with the three-quarter power of the network's
size, is paid once, and needs no address and no running peer.

Nearness also fails where it matters most. In a public network a place follows from the address, and a
signature does not prove an address. The branch therefore works only in private networks.

One yes fell to a test at once. The client names any three accomplices as signers, and writes to one term
replica after another until one asks a hostile contact; repair then spreads the post. With three hostile
peers of 16, and none among the author's replicas, it saved 24 posts of 24. Checking a no with further
tables, meant to forgive stale ones, only gave the liar more chances. By majority it saves none.

## The choice

Lookup, by majority. It costs a round trip, which is more than the median publish can spare under its aim of
400 ms, but signers then have to be running members. It does not stop an attacker who has three members within
eight places of each other, or two of the three contacts that one term replica asks; docs/threats.md prices
the first.

## How many signatures

Three plain signatures look enough, because any two groups of three share a replica. But the shared one may
be the hostile one. It signs two posts for one slot, each with two of the four honest replicas, and the rate
is doubled. With two hostile replicas each of the three honest ones completes a group.

| rule | 1 hostile replica | 2 hostile replicas | 2 silent replicas |
|---|--:|--:|---|
| three plain signatures | 8 | 12 | saved |
| four plain signatures | at most 4 | at most 4 | stays pending |
| **four plain, or three checked** | at most 4 | at most 4 | saved |

The figures are posts saved at a rate of 4, in `TestAModifiedClientSavesNoMoreThanTheRate`, with the rule
changed. The last column is `TestTwoSilentReplicasStopNothing`.

Two groups of four share three replicas, so one is honest. Four cannot be the only rule, because a publish
must survive two crashes. So when only three answer, the client asks them again to *check*: each stores the
claim, shows it to its fellows, and signs only if none shows a rival within 400 ms or four round trips. Of two
rivals checked at once, at least one meets the other. The two kinds sign different messages and never add up.
Without the showing, two hostile replicas get 12 again.

The check rests on timing: an attacker who can also keep the honest replicas from hearing each other gets
up to three times the rate. It is the slow path because it costs a second round and the wait for the silent.

# Routing in one hop

**Problem.** Among 400,000 peers almost every lookup is a first contact, and each extra hop adds a round trip and
another chance of meeting a sleeper. A full member list would remove the hop, at an estimated 420 MB a day a peer.
So storing peers keep 4√N neighbours and everyone keeps 2√N contacts. Multi-hop tables and full lists were not built.

All figures are in virtual time, from the `Measure` tests in `internal/overlay`, one run each.

## Whom to pull a band from

In the storm at 1,000 members:

| partner | routes that name the replicas' own five | upkeep | chance a round to fetch rank 17 (computed) |
|---|--:|--:|--:|
| from the band's middle half (ac7e325) | 93.8% | 7.1 kbit/s | 0 in a band that ends past rank 88 |
| from anywhere in the band (a1e7a8e) | 93.0%, 93.7% | 7.2 kbit/s | about 25% |
| half of the time from its inner end (kept) | 93.8% | 7.1 kbit/s | about 60% |

We expected the middle to be clearly fresher, and the difference is noise. What decides is the next rule: a partner at
rank 40 is never nearer than we are to the member at rank 17, so it will not hand that member over.

That was not the whole story. With each of the three, some table still lacked a member or two 60 s after 2,000 peers
had joined at once. With the kept one and 1,200 peers, the missing entries of all tables together fell from 19,753 when
the ring closed to 620 after 12 s, 22 after 24 s and none after 48 s. The last were at ranks 17 to 19, outside any of that peer's replica sets.

## False records did not die

Dropping an entry that two partners lack seemed enough. It was not: with 12 invented records planted in one of 60
tables, one was still in another peer's table after 60 s. Peers near a record refuse it, but far ones can pass it to each
other and drop it in turn. Now a far record is taken only from a partner that is nearer to it, and only such a partner
counts as lacking it. The 12 were then gone in 74 s, of which 45 s is the time a new record is given to spread.

## Contacts

Cells of four contacts filled from one reply would let one liar choose a whole cell, and would move whenever the
estimate of N did. Contacts are instead kept by gaps: one lookup fills one gap, and two of the members it names race.
This was reasoned, not compared. In the storm it gives a first route in 64 ms at the median against a median round
trip of 85 ms.

## Bursts of joins

200 peers joining through one seed are limited by its upload budget, not by round trips. By the tenth second:

| seed's replies to near merges | its upload | members |
|---|--:|---|
| 12 facts each | 991 kB | 198 of 201 |
| 4 facts for far askers | 956 kB | 200 |
| 2 facts while its budget is low, and tables loaded from others (kept) | 797 kB | all, with the ring closed at 9 s |

The second guess failed because early in a burst the seed's table is so sparse that nobody is far.

Virtual time hid the real limit, because there computing is free. With 200 real processes started at once on two
cores of a busy machine, every replica set changed at once and none settled. Timeouts then widened the checks of standing,
which made more timeouts. So seeds now give out turns, and the next starts when the last has ended:

| turns | real processes, two cores: all storing | virtual time: ring closed |
|---|---|--:|
| none (c5187fe) | none after 57 s, and 201 losses of standing | 11 s |
| 4, and one for every 16 members | 26 s | 28 s |
| 8, and one for every 10 members (kept) | 31 s, no loss of standing | 19 s |

The figures for 1,200 and 2,000 peers above are from before turns.

## One word moved a peer

Fuzzing found that a partner who replied with an empty message made a member resign: the empty observed address
matched the empty "last seen at", and the same liar then failed the test of reachability. Now two partners must
observe the same new address, and the test's own reply must confirm it.

## Naps in full tables

**Problem.** At 400,000 peers upkeep was 47 kbit/s. A table of 1,789 sees 1.7 naps begin each second. Each came as a record and three votes,
which were verified, and then the sleeper was probed for 1.5 s. Each change also copied the whole view, which was a sixth of all CPU apart from the collector's.

    murmur-lab run storm --mode virtual --peers 1800 --seed 7 --for 40s --load 0.1 --posts posts.jsonl.gz --set full-tables=on \
        --set nat=0% --set hostile=0% --set event=none --set data=1 --set warmup=100s

One run each, stopped when the traffic ended. Searches took 163 / 340 ms before and 162 / 337 ms after, with two partial answers in each.

| Sent by a storing peer, kbit/s | bd3a942 | 2edb43e | What changed |
|---|--:|--:|---|
| Exchanges | 16.6 | 5.7 | Distant evictions come as tags. Tags are packed, and parts are half as large, with sums of two bytes. |
| Digests and censuses | 17.9 | 12.8 | A quarter fewer calls: distant suspects no longer raise the lead, and waves are [sized to it](../measurements/cheaper-calls.md#the-second-pass). Motions travel as differences. |
| Pings | 9.0 | 6.4 | A distant sleeper gets two packets, and not five. |
| Polls | 7.2 | 7.3 | |
| **All** | **52.6** | **33.1** | |

Views now share their members, and distant changes do not wake the replica. Leasing fell from 263 to 20 s of CPU in that run, though the first was short of memory and pays for some of the collector's work.

These were set aside by reasoning:

| Option | Why not |
|---|---|
| Far tables ignore naps | Contacts answer from them, so a route would name 1.4 sleepers in seven. A census would meet 20% of silence where its bound is 28%, and need about three times the votes. |
| Believe a tag without a ping | One lying partner could empty a band of 600, and the peer would pass that on. |
| Ask a second partner, and not the sleeper | About as many packets, and two liars would be believed. |
| Tags from rank 16 on | It saves at most a further 5% of the evictions, in the ranks where votes and roll calls are. |

**The price.** A liar can take a stalled distant member out of one table for 45 s. That used to need three votes from its neighbours.

**What is left** is the census, whose motions are about two fifths of its bytes, and the polls. The target of 45 kbit/s for everything is missed, since searches and posts alone take more.

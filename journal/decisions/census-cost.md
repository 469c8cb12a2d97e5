# What a census may cost

**Problem.** On 4,200 peers with tables of 1,789, the recovery of two storms in three never ended. A dump had 1,743 members in a census, with 56,310 calls out.
We suspected the lab's clock. It was the peers. A line printed for each census, with its sample and its votes, showed three causes.

    murmur-lab run full-tables --seed 1 --slow auto --posts FILE --set data=5 --set warmup=25s --set lead-in=5s --set for=30s --set settle=20s

## Motions had no bound

Some 10 s after all sleepers wake, 3% of every baseline is entering, so every peer is pressed to seat those. A pressed census went on while any of its 64 motions had 62% of the answers and was not carried.
A sample carries a motion only from 75% on. News that is still spreading always has some member between the two, so every census ran to its end, and the next began 2 s later.

| Option | Outcome |
|---|---|
| Never wait for motions | One stale or lying voter among the first six then blocks all 64. Not built. |
| Stop at 48 answers | A bound, but nearly every pressed census would reach it, since one of 64 motions is always short. |
| **That, and only while more motions are near than carried** | Pressed censuses ask 21 at the peak and 8 a few seconds later. All were seated within 20 s of the waking. |

## The end was the whole table

A table that held the whole ring was never sampled. In that scenario they all do, and a real one can up to about 800 members. A census of 1,800 floods its own link, takes the losses for silence and asks on:
peers lost their standing with 152 or 530 answers of 1,800. Now a baseline of over 512 is sampled up to 256, as a sparse one was. Only a split peer whose day has ended asks everyone, because it needs a count to start over.
A peer that had been cut off for a day did so too, in every round and for ever.

| Seed 1, calls of all censuses a second | In the traffic | At the peak |
|---|--:|--:|
| Before | 5,800 | 109,000 and rising, when we ended the run |
| After both | 4,300 | 29,000, for 4 s |

At 400,000 peers the first cause alone would have had every member ask 256 others every 2 s (computed).

## Borrowers never enrolled

The same lines showed that 5 of some 400 returners and newcomers had enrolled by the end of the run. A census opens with the eight partners of its pulls, and a borrower's level is decided by six answers.
The two that were still on their way counted as silent, so its own baseline never showed it whole. Small tables have fewer partners, which hid this from every test.

A borrower takes three censuses, with their pulls, for a member's one, and in a large network it cannot lend. Every peer of the storm naps within the hour, so lenders would have run short.
Now a borrower that most of its voters have seated waits for the votes that enrolling takes.
In seed 3 all had then enrolled 25 s after the waking, and the calm that followed had half as many calls of censuses as that of seed 1.

## Why a storm's censuses came every 3 s

A log of rounds showed bursts of four, a tenth of a second apart. A member starts a census at once when it has admitted 3% of its table since the last, and the lab's `cold` tables hold 50 to 130, so that is two to four records.
Half of those were only later records of members that it listed already. We stopped counting those (75bcbbdf), and undid that: after two of three members had moved, they stayed unreachable in 6 of 60 seeds, against 0 of 120 without it. Why was not traced.

    murmur-lab run storm --mode virtual --peers 300 --load 1 --for 25s --seed 1 --set data=2 --set warmup=20s --set lead-in=5s --set settle=5s --log

| One run each | Whole members' rounds | Digests, bytes/s a peer | Polls | Upkeep of a member, kbit/s |
|---|--:|--:|--:|--:|
| As it is | 2,707 | 590 | 813 | 39.3 |
| Not counting them | 2,304 | 472 | 862 | 38.6 |

That is within the noise of the whole, and far from the aim of 22. A table of 512 takes 17 admissions to wake, so most of the excess belongs to the lab's small tables.
A census that hears about 21 is one that met a silent voter, which costs four more votes, or that was pressed for motions. With 6% silent, about a third of all openings meet one (computed).
Polls are 44% of upkeep. Polls that go both ways were not built. They would save about 4 kbit/s (computed), and the answering side could date the report that it is handed only by the exchange before, which takes a beat off its lease.

Partly replaced by [cuts](cuts.md): all but the sampling.

# Knowing which side of a cut one is on

This is the first design. [cuts.md](cuts.md) tells what replaced its baseline, borrowing and healing. The sampling is unchanged.

**Problem.** Five replicas that hear each other may still be on the small side of a cut, while the large side replaces
them. Ids are random, so a sample of the peers that were lately alive shows the side's share. But in the storm
several percent of any sample is frozen or asleep, and that must cost nothing.

## How many to ask

| option | cost of a round | outcome |
|---|---|---|
| a census of 256 every 6 s | about 70 kbit/s (estimate) | certain, and far over budget |
| a fixed 6 that must all answer | 6 requests | fails 35% of rounds with 7% silent (computed) |
| a sample that doubles until answers ≥ lead + 3 × silent (kept) | 6 requests when calm, 1.9 kbit/s with the pulls | below |

`TestSamplesRarelyMislead` plays the rule 20,000 times for each share. It finds the network whole:

| share that answers | lead 6 | lead 18 |
|--:|--:|--:|
| 93% | 100% | |
| 80% | 99.9% | |
| 50% | 1.9% | 0 |
| 28% | 0.05% | 0 |

So the lead is 6 only while the standing is whole, grows by 3 for each suspected neighbour after the first, and is 18
otherwise. In the storm at 1,000 members, none of 2,435 looks at a running member found it other than whole; at 400, 3 of 2,420.

## What was wrong at first

- **40% is not always a split.** Three of five are whole, so the other two must be cut off although they are 40%.
  Split now also needs that the rest could not be whole. A test checks every division of up to 300 peers.
- **A sleeper's baseline is stale.** After a night at 20% churn an hour, most of it is gone, and the peer would be cut off
  for a day. A newcomer has the opposite fault: its table is one side's, so it always looks whole. Both now borrow
  their neighbours' standing, for no longer than those have it, so lending never extends a lease. A sleeper has
  standing again 0.4 s after waking.
- **A heal looks like a split.** A census during which the cut healed found half of the network, in 2 of 6 seeds with
  14 of 60 cut off. A peer that is cut off now needs two such findings in a row.
- **A stalled peer looks cut off to itself.** The second pass therefore asks three peers that have already answered.
  If nobody answers, the check is void and the lease just runs on.
- **One day became two.** Giving up dropped only the silent of the frozen baseline. Members that had joined during the
  split and were lost too stayed in the table, made the next baseline, and cut the survivors off for another day
  (schedule 592, about one run in twelve). Dropping them at once would make the small side of a cut whole if the cut
  came just before the day's end. So what is left of the table stays frozen, dated from the peer's last standing.
  That date is not saved: after a restart it is the start, so the wait can still reach two days.
- **Days end at different times.** The lab moves all clocks at once, which hid this. With days that end 30 s apart, 2 to 5
  survivors of 16 failed to agree within ten minutes in 57 of 80 runs; now in 0 of 240, though the slowest took nearly that long.
  A late survivor borrowed from the early ones and kept the dead, against whom nobody would vote any more. It now drops
  those that stay silent for longer than a lease while its lenders are whole. Or all its eight neighbours were dead, so the
  merge that must precede standing never succeeded. It now also merges with whole peers whose tables cover it, or gives up.
- **The dead kept themselves in the table.** A peer that missed the pushes of some evictions had only its pulls to learn of them, and drew
  their partners from a band that was then mostly dead. One drew seven dead partners in a row, which failed `TestSplitHeals` in 2 of 81 runs (half of them on other seeds).
  A pull now goes on to three spares, whose answers the check does not count. After a cut of 60 in halves, all had their true neighbours
  after 45.5 s at the median and 64 s at worst, and now after 26 s and 32 s (120 runs each).

## Cost

A split is whole again 17 to 20 s after the heal, of which 15 s is the wait for calm. Losing 3 of 10 peers for good at
once flags answers for a day. That is the price of never having two sides that both claim to be complete.

## Where the pings go

In 30 s of the storm on 1,000 peers (virtual time, seed 7), the overlay made 39,000 pings, 39,000 lookups and 73,000 requests to vouch. Resends are not counted, and sleepers' lost calls are.

| Pings for | Share |
|---|--:|
| Checks of standing, beyond their pulls | 47% |
| Races for a new contact, and tests of being online | 22% |
| Contacts that were due or had missed a request | 17% |
| Suspected neighbours | 14% |

Pings follow naps and not traffic, so at lower loads they outnumber lookups. They were left as they are. A check could ask only as many as it still
needs instead of doubling, but each further chance to stop raises the odds of finding half a network whole. Replies to polls and lookups would be free, and are no random sample.

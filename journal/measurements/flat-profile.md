# A flat profile

**Problem.** A peer should take half the CPU of 4aacf34's. In one storm on 1,500 packed peers, nearly that peer took 3.84 ms a second. With reads that contacts start, nine voters and sealed hand-overs it took 4.58.
We looked for costs that could go without a change to the protocol.

| Share of a machine's CPU, over the whole run | 20,000 peers | 100,000, with the event at its absolute rate |
|---|--:|--:|
| Key agreements | 15.9% | 10.7% |
| Collection, allocation | 6.2%, 6.8% | 12.2%, 6.9% |
| Drawing relays (`Among`) | | 6.8% |
| Signature checks | 5.2% | 3.7% |
| Splitting posts into terms | 4.9% | 4.9% |
| Growing stacks | 2.4% | 2.2% |

Over half of the splitting at 20,000 is the sample that a peer takes once, as it starts. Most of the rest was the lab's hostile peers.

## What we tried

Seconds in the profile of one run before and one after, on a busy machine. The first four rows are from the storm, of about 320 s. The fifth is from a crowd on 1,500 peers with full tables, of about 400 s.

| Change | Before | After | Verdict |
|---|--:|--:|---|
| X25519 by a multiplication on the Edwards curve, with vectors and one inversion less | 52.9 | 52.9 | Removed (9c6ee95b). In a loop it took 55 µs for 66, and none of that showed. |
| The overlay's tasks grow their stacks as they start | 10.5 | 11.1 | Removed (9c6ee95b) |
| Posts and forged admissions are signed with curve25519-voi | 6.3 | 3.7 | Kept. Most of it is the lab's. |
| `Set.Rank` copies no peers | 2.9 | 1.7 | Kept |
| `Among` finds its arc by a search, and draws before it looks a member up | 3.1 | 0.8 | Kept. At 100,000 peers that would be about 5%. |
| Hostile peers split each deleted post once, not at every poll | | | Kept. It was 2% of the large runs, and small ones have too few deletes to show it. |

With the first four, the storm's traffic took 4.64 ms a peer and second, which is no change. **The target is missed.**

## What is left

Only fewer calls will do it, since each to a stranger costs two key agreements. At 100,000 peers:

- A post makes 325 calls, of which 125 are lookups and 45 vouch for a gate.
- Upkeep makes 7 a second. Polls are 2.1 of them, and a third of its bytes. On 1,500 peers their bytes rose from 518 to 815 a second with the changes above.
- Pings are 2.0. By the profile, about half of those race for a gap among the contacts, and a fifth check doubted ones. We have not told how much of that is the youth of a prepared network.

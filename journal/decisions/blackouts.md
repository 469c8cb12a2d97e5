# Writes after a third of a large network is lost

**Problem.** With a third lost at once, 14.5% of ranges have lost five of their nine voters. A post needs some 17 ranges, so 7% of posts are saved until the lost return, are retired, or a day passes.
The aim was 95% from 15 minutes on. Nothing was built for it at first. [Fences](fences.md) came later, after [electors](electors.md) and [rosters](rosters.md) had been tried on paper. Figures are computed, except in the last section.

**Why it is hard.** The four voters that are left cannot tell five deaths from a cut. They may save only if the five are sure to flag their answers by then, so both must depend on one outside majority.

## Options

| Option | Outcome |
|---|---|
| More voters | 15 save 21% of posts, 31 save 63%, and it takes about 63 for 95%. Sets would change seven times as often. |
| A whole peer saves for re-formed sets near it | [Tried before](../bugs/cuts/sparse-tables-two-sides.md): 5 of 3,600 stories gave a wrong answer. Where a cut runs along the ring, both sides are whole on their own tables. A delay does not help, since they stay so. |
| Witnesses for each peer | [Liars stall them](majorities.md#options). Quorums that bear four liars save 13% of posts in the storm. |
| The operators' word (kept) | Safe if it is true. It takes most of the operators in a table of 512 or more, so it suits a network that few people run. |
| The 256 gates as a quorum | Below. |

## The gates

Each gate keeps most of its voters on one side of a cut at most, whatever the tables and the cut's shape. Nine voters also widen the margin: a side keeps 86% of the gates with two thirds of the peers, 62% with 55%, and 38% with 45%.
So a side with 70% of them could let re-formed sets save after twelve minutes, if every peer flags its answers once it has not found half of them for ten.

No flaw in that rule is known. These are open:

- **Every peer must keep sampling,** in calm times too. The far side of a cut along the ring sees nothing wrong in its own tables. A peer that wakes has no sample, and must flag or take its neighbours' word.
- **One lucky sample is one too many.** A rival with 30% of the gates must fail every sample at all its replicas, and liars who keep a gate alive on both sides raise that share. The guard near 435 members [failed in just this way](majorities.md#large-networks) until it added up many censuses.
- **Gates that re-form must not count,** even after their day, or both sides regain a majority. They must count some day, or each blackout wears the quorum down. That is dynamic voting again, over the gates.
- **A split side saves nothing in a large network.** In the storm, a third lost beside the stalled and the sleepers leaves about 60% answering, so the gates would have to replace the census there too.

It is a second standing for every peer, on which every answer's flag would rest. It needs a model with liars and old disks, and runs of a quarter of an hour on thousands of peers, before it can be called safe.

## Keeping the majority

Once no minority starts over, a split that lasts is fatal to a large network. Its baseline is frozen, and with 20% leaving each hour a side of 60% is a minority within one.
So b2b185ec let a side that has 56% in every census for 18 s drop the rest at once. It was removed, because it halves the liars that are borne and adds a threshold. This is the standing's state alone, on 300 peers with whole tables and the storm's naps, one run each:

| Lost | Without it | With it |
|--:|---|---|
| 33% | whole | whole |
| 37% | split for all four minutes | all whole after 90 s |
| 40% | split for all four minutes | all whole after 90 s |

It bore under 6% who vote on both sides of a cut, against 12%. Simply being whole at 56% would bear as many, but strikes add up, so lucky samples would in time make both halves of an even cut whole.

On 400 whole peers with tables of about 55, and a third lost, it gained little: a minute after the loss 72% of rounds ended whole, against 51%, and 80% of either a minute later. Shares differ so much between such small tables that whole regions spread anyway.
Counting the votes of returning sleepers as well showed no gain there, and was left out.

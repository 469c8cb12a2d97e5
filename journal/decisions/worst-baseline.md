Partly replaced by [majorities](majorities.md): the shares of 72% and 40%.

# Judging a census by the worst baseline

**Problem.** [The rules for cuts](cuts.md) left two stories in which a peer was whole while another side saved writes. One was seed 156861 of the
random driver. The other had been seen once. Both were taken for holes that only borrowers could open, and so for beyond the model.

## The cause

That guess was wrong. The gap between 72% and 40% is there so that two sides' baselines may differ by one change, and the code spent it twice.
A side of a split left its struck members out of the count, which the model did not. And a peer could make up for the silence of members whom
only the other side had seated with the votes of newcomers, or of members whom the other side had dropped. Once written down, three such stories failed at once
(`doubt_test.go`). The random driver had found one in 40,000 seeds, and none in 3,600 that were drawn to provoke them.

| Option | Verdict |
|---|---|
| Count the struck in a split | Not built. It closes both stories, and leaves those with crowds of newcomers. Losing half within 30 s of losing a quarter would stop writes for a day. |
| Let newcomers help only if they were listed before the last whole census | Not built. A crowd within one round still passes. |
| Give no weight to members that are returning | Not built. After half have been away, all of those are returning, so a few lost peers would keep the rest split. |
| Remember which strikes were taken back | Built, and removed before it landed: with the rule below, the model passed without it. |
| **A member in doubt counts only if it is silent** | Kept. The shares then overlap for every baseline within one change, with no use of the gap. |

That rule alone would keep a founder from seating twenty joiners of whom one is silent. So it is waived when the whole baseline answers and nobody in it has a larger one.
A peer that missed a strike has no doubt to go by, so it also heeds its voters. Most of them must find their own share, and not 72%, because near the bound their samples would hold each other back.

With the model made to match the code, a search over weights and a fourth cut found two more holes in minutes. Struck members that were back made room for
further strikes, and struck newcomers left the count although the other side had seated them. Each rule has a mutant and a story. **The lesson is that the
model's weights had been chosen to fail the mutants, and never to attack the rules.** Over twenty further sets of weights held, with three or four cuts.

Fault schedule 118 then left seven of sixteen, two of whom had been struck in a nap. Five of fourteen are no side, so nothing was saved for a day. Those who are back now
make up the 40%. The first guess was that a third of the rest would do beside them, and the model agreed. But it has no borrowers, who forget their strikes, so the rest must also be over 28% of all.

## Clocks that jump

The lease clock adds forward jumps of the wall clock, to survive a suspend. So a clock that was set forward by a day ended the day of a cut, and an island of two
started over as a whole network. 16 of the first 600 stories with jumps failed, before a panic ended the run: a borrower that started over lent a split level with no reach. With both
cured, and the day counted on the network's clock too, none of 1,800 did. A jump still ends a
voter's promise not to oust early. That would take most voters' clocks jumping during a bridged cut, and was left.

## Sparse tables

With tables of about 40 members on 80 to 110 peers, and cuts along the ring, 11 of 150 stories let a peer answer unflagged beside a side that saved.

| Fault | Cure |
|---|---|
| A peer at the very edge was whole, since its table had 24 members behind it and 11 ahead. | It must keep most of each half. |
| A newcomer deep in the lost arc borrowed from far away, or from a borrower that had. | Only near voters with a baseline lend. |
| A split peer saved 17 ranks beyond the edge, by a third of its own table, where a denser one was whole. | Along the ring it takes two thirds of the half ahead. |
| A newcomer's roll call passed over members that it had never heard of, and that nobody had lost yet. | Those whom two members list next are called. |
| A strike outside a table that had narrowed was never taken back, so the peer stayed split. | Such a member's vote counts. |

The first two together left 1 of those 150. On 600 fresh seeds the whole leaves one (2383): neighbouring tables of 38 and 56 members, after a cut along the ring and two
across it. That seed now draws another story, and 600 more pass, but no rule has excluded it. Tables that differ cannot overlap exactly. An exact rule would flag every range with three evictions among its next thirty members, which in the storm is most. A real
sparse table has 90 members or more, where such differences are smaller; that has not been measured. The driver's roll call is a sketch of the real one.

Writing these down as stories showed an older fault. A sparse peer took the longer lists of tables that hold the whole ring for members that it did not know, and was cut off. Both
kinds meet in a network near the size at which tables become sparse. There a table could also set out for the whole ring and turn back, in every round.

## Owed sets that do not fit

Views that lose the same nine peers in different orders pass through dozens of sets. Past 32 the list was cut and lost its root, and seed 130 stayed `partial` for a day.
Retiring owed sets one by one would let fellows hand them back to each other. A roll call needs only their members, so a list that overflows becomes one pool, which no
group can satisfy. That seed's flags now end 27 s after the heal, where they had lasted until the lab stopped looking.

## Flags in the run with faults

`run faults --mode virtual --peers 200 --load 1 --for 10m --set data=10`, with the faults that peer processes can have, has no overload in it. Two replicas of one shard are
lost for good while all are without power.

- A roll call kept a restarted peer's first answer for ever. With the two that made three unheard, for thirty neighbours. Asking again took the flags between 220 and 460 s from 4.1% of the answers to 1.8%.
- The rest is mostly that one shard, which has three restarted replicas where [four are needed](old-disks.md). That is the price of an old disk that nobody can notice.
- In a split most ballots went to the evicted, eight times each. Asking six of them took censuses from 82 to 64 kbit/s a peer in `run cuts --seed 12 --peers 200`. What is left was not traced.

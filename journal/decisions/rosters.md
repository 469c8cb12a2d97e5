# Rosters in place of standing and open sets

Not built. It was simulated by itself, and then attacked by a model-run review, at 4df89760.

**Problem.** Each member names sets by its own table, and much of the core exists to bear their disagreement. It also [stopped after a mass loss](blackouts.md).

**The idea.** A *district* is an arc of 500 to 1,200 members. Every 4 s over 54% of them sign the next list of who is awake, with one aggregated BLS signature, and replica sets are read off that chain.
A member acknowledges only for 24 s after it has signed a list that was decided, so the lost stop by themselves, and nobody needs the leave of nine voters.

## What it gained

| Simulated, with 5% liars | Result |
|---|---|
| 6,000 stories among 3 to 38 members, with cuts, naps, restarts and old disks | No fork or wrong answer. All 19 mutants fail. |
| A district of 700 loses a tenth, a third or 37% | None of 60 is stuck. Two minutes after a third, all posts are saved within 30 s. |
| It loses 40% | 6 of 60 are stuck, and 19 of 30 in the review's harsher model. |
| Flags after a third | 27% of ranges, and 23% once sleepers wake. 21% have lost three replicas. |

The size of the electorate decides (computed): after a third is lost, a majority of 63 saves 61% of posts, of 127 saves 94%, and 54% of 700 saves all. With 5% signing for both sides of an even cut, 36%, 49% and 0.04% of those fork.

## What the review broke

| Attack or fault | Result | With a repair |
|---|---|---|
| Two lying leaders in a row hide a lock | 10 of 10 storms forked, with 20% liars | 0 of 50 |
| Keys are drawn to lead many slots in a row | 5% liars took over 3 districts of 10 | 0 of 20, with leaders drawn at random |
| One rogue key | It signed for 540 others. | Proofs of possession |
| Votes pass through collectors, as they must, and a third is lost | 12 of 60 districts died | 1 of 200, with two collectors |
| Credit of 24 s, for a post that needs 17 districts, with 20% liars | 79% saved in 2 s | 98%, with 40 s |
| Three liars that never sleep, among 12 or 60 | They were the night's quorum, and kept everyone out, in 10 of 10. | None found |
| Queues of 1 s each way | The district had no credit 37% of the time, and saved 1% of posts. | None |

Signing takes 0.36 ms and checking 1.8 ms with the quickest library in pure Go, which adds 14% to a peer's processor time, and 8 kbit/s. About 10,200 lines would go and 8,000 come (guessed). No search would be quicker.

## Are rosters now the way?

No. [Fences](fences.md) took a few hundred lines, bear the loss of a tenth with a wide margin, and fail one range at a time, where one overloaded district would hold up 7% of all posts.
Rosters would win at a third lost in a storm, and only because they ask for 54% where we ask for 58%. They pay for that with forks at 8% liars. The same trade is open to us by one constant.
What they would really buy is one list for both sides of a cut, so that no standing creeps and a gap could be dated at once.

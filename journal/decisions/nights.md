# A community that sleeps at night

**Problem.** Twelve laptops are switched off one by one each evening. Each skips 15% of its days, and has a new address at 20% of its starts. Under the shares of 72% and 40%, 53% of their answers by day were flagged.
The aim was under 5%. It is missed.

    go test ./internal/node/tests/cuts -run Laptops -v -args -laptops 4

| After | Answers flagged |
|---|--:|
| [62% and a majority](majorities.md) | 404 of 960 (3 seeds) |
| Nine voters, and seating no sleeper that keeps its old baseline | 300 of 1,280 (4 seeds); 300 of 960 on the same three |

Flags come as whole days, here three of twelve, so these figures are coarse. No answer was wrong.

## A deadlock in the morning

Each sleeper wakes with the baseline of its bedtime, which is longer than the last one. The first peer to be whole seated them before they had begun to borrow.
Their longer lists then passed for news of members that it had missed, and it was cut off again, with nobody left to lend. All twelve ran, and stayed so all day.
A member that answers from a baseline of its own, with no standing, is now not seated.

That did not end it. The test's 40 seeds passed by luck: 34 of 1,000 fail. In four that were traced, the sleepers were seated by a census that had been decided before it asked them. They then outvoted the latest baseline as short voters.
Letting such a member's last answer stand for 18 s made it worse, with 260 of 1,000. `TestKnownBugSleepersThatWakeInSomeOrdersStayCutOff` shows it, and bounds the share.

## Why the rest stays

The baseline follows the evening down to the last three. Two of those may go on alone, so the morning needs two of them, and must allow for a moved one being a copy.
These chances of a bad day are computed:

| Design | No whole standing | A range lacks its restarted replicas | Price |
|---|--:|--:|---|
| Follow them down to three (kept) | 18% | 6% | |
| The same, and trust a peer at a new address | 6% | 6% | A snapshot beyond a cut gives wrong answers. |
| Stop at five | 9% | 16% | Three that are always on bear no further loss. |
| Stop at eight | 4% | 16% | Three that are always on are cut off every night. |
| Let the last three go on only together, and any one of them unblock most of the community | 3% | 6% | A second electorate, which no model has checked. |

The second column of chances is the rule that four of five restarted replicas must be heard, or two of three, since one disk may be a snapshot. No design gets under 5% while that rule stands.
Dropping it would trade flags for wrong answers. A community can avoid all of this by keeping three peers on.

Dated gaps changed none of this: 300 of 960 answers were flagged again. On all three bad days the peers were cut off, so no range's flag was the cause. Of the last three to sleep, two stayed away on one of those days, and on the others one stayed away and one had moved.
Those two, or the one and the other's original, could have gone on with a newcomer. So every range can really lack a post then, and of any date.

## Two that never return

After a power cut, two dead replicas and one restarted peer made three that might lack a post, and flagged their ranges for a day. Waiting gains nothing once the two are retired, so a mere restart then no longer counts.
With 5, 8 or 12 of twelve peers struck, answers were still flagged a minute after the retirement, and now none is.

# Two crowds and a cut left two sides

**Found by** `model/standing.pml`, at [random weights](../../decisions/majorities.md#two-crowds).

**How it showed.** In two ways. Both also happen on the code's own states, if every census asks all voters.

1. Twelve members seat crowds of nine and ten that have not met. The ten are cut off, and eleven old members drop them with the votes of the nine. A cut then leaves the eleven alone, with a majority of 21. The twelfth, who slept through the drop, is whole with both crowds.
2. Nine old members seat one crowd, and four seat another. The four hear only that the nine list more members. After a cut each part has a majority of what it has seated.

**Causes.** A vote to drop a member is a promise, and a newcomer kept none: it agreed because it had never met that member, and then made a side with it. And a peer forgot its voters' longer lists as soon as it lost those voters, which is just when they matter.

**Fix.** Two memories, both on disk, in `standing/crowds.go`. A newcomer remembers the drops that it has voted for. While it lists one of those members, or lacks a whole share itself, it votes as a returner does.
A peer that seats somebody while its voters list more remembers their number, and needs a majority of that until it is next whole. No message changes.

| Rules | Of 40 random sets of weights with two cuts | 93, 7, 66, 83 with three | 62, 38, 61, 49 with three |
|---|--:|---|---|
| Before | 5 fail | fails | fails |
| Both memories | 0 fail | holds | holds |

**What failed, or was not taken.**

- Letting newcomers overrule a peer, as voters with baselines do, still fails at 93, 7, 66 and 83. So does doubting a newcomer only once it lists the dropped member.
- The three rules that we had planned hold at six sets of weights with two cuts. But if newcomers have no vote on a drop, three old members and five new ones can never drop two dead ones, and the new ones never enrol, since their lists differ from the baseline by over an eighth. That is by reasoning.

**Cost.** A newcomer saves its baseline once for each drop that it hears of. It votes before that is synced, so a crash in that moment forgets the promise. A liar that sends it 64 motions makes it vote as a returner until it enrols.
A bare majority whose tables lagged at the moment of a cut is cut off, where it was split.

**Tests.** `TestNewcomersThatHaveHelpedToDropACrowdMakeNoSideWithIt`, `TestTwoPartsThatSeatDifferentCrowdsAreNotBothSplit`, and the model's `UNSURE_DROPPERS` and `LISTS_REMEMBERED`.

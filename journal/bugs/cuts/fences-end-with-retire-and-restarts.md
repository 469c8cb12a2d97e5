# `retire` and restarts ended a range's fences, so that it stopped saving again

**Fixed** for `retire` and for restarts in turn, and [later](#the-rest-a-restart-of-all-and-newcomers) for a restart of all and for newcomers. **Found by** a tester, in a recorded run of 442 processes, and by runs with real machines' faults.

**How it showed.** A range lost its five replicas, was fenced, and saved again. Operators then retired the five. Newcomers that joined there stayed `catching-up`: with three of them each post took 31 s, and with four none was saved.
Likewise, a range whose five replicas had restarted one after another saved nothing, unless enough of its neighbours still gave their word.

**Cause.** Retiring a member cleared its fence, and the rule for retired sets went by the replica's own seats, of which a newcomer has none. So the two rules did not add up. And a holder kept its fences only in memory.

**Fix.** A member now gives its word on the retired as on those that it has fenced, so both count in one majority and both travel by the flanks.
A holder keeps its fences with its table. A restart is then like a break: it takes them again on the word of three other voters.

**What we left out.** A neighbour's fences are still not on disk, and a restarted holder's are no word for others. The model's `NOT_ON_DISK` shows why: disks that have gone back would renew a fence whose subject has since returned.
So a range stops again if all of its holders and most of its neighbours restart at once, until the lost return or are retired.

**A wrong guess.** Our first test of `retire` passed without the fix. The four ranges before the lost had lost them too, and their holders made up the flank.

**Cost.** One more write of the table when its fences change.

**Tests.** `TestFlanksGiveTheFencesOfTheRetired`, `TestAFenceOutlastsRestartsInTurn`, and `FENCE_THE_DEAD` in `model/fences.pml`.

## The rest: a restart of all, and newcomers

**Found by** the expected failure above, and by reading: a newcomer could take a fence only from its flanks, and a neighbour that has napped or left is no flank any more.
With a fifth of the members leaving each hour, a fenced range would have stopped again after about four hours (computed).

**Fix.** One rule: a fence is on disk, and lasts until its subject is back or its keeper may have missed that.
A restart with no break is like a stall. A copy knows that it is one, and a snapshot that nobody notices is outside the promises. Even that one must be whole on its old baseline, which leaves 16 points of overlap.
A holder's fences are now part of its stretch, and three replicas pass them on for that stretch.

| Weighed on paper | Why not |
|---|---|
| A fence closes the old set, which is then owed like an outvoted one. It would be needed only once. | A returner that takes the stand-ins' word forgets the sets that it had formed beyond the cut, and its vote then pays the debt. Every cure needed a new mark on returners, and put the flags of ordinary faults at risk. |
| Three replicas' word, kept for the whole table as before | Beside a cut along the ring, some range has three hostile replicas. Its honest holders would pass their fence on to the next range, which has only two. |
| A fence outlasts a break if five voters have kept it | Five that slept through the return, at different times, can meet beyond a second cut. |
| Every neighbour renews its fences from its own flanks | 24 more polls for each of some 40 members, all day, and the edge still wears away. |

**Cost.** The return of a fenced neighbour has the baseline saved at once. We estimate 40% more such writes in the storm, and did not measure it.

**Left.** If all but two holders are evicted together after the flanks have worn away, nobody's word counts. `TestKnownBugANapOfAllItsKeepersEndsARangesFences` shows that.

**Tests.** `TestAFenceOutlastsARestartOfAll` and `TestAFenceOutlastsAllWhoSawTheLoss`, which both failed before, `TestAFenceOutlastsARestartButNoCopyOrReturn`, and the model's `COPY_UNFENCES`, `END_ON_DISK` and `THREE_REPLICAS`.

**At size.** One run of `machines` on 2,000 peers, with seed 89101, kept the promises *before* these changes, so it says nothing for them. No range waited there for a fence that we saw.
The longest stop was 91 s, in a range with four dead members, two silent liars and two sleepers. Its replicas had no leases for most of that time, and we did not trace why.

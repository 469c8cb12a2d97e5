# `retire` and restarts ended a range's fences, so that it stopped saving again

**Fixed** for `retire` and for restarts in turn. **Found by** a tester, in a recorded run of 442 processes, and by runs with real machines' faults.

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

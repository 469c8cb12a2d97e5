Partly replaced by [the rule that only a majority goes on](../../decisions/majorities.md): the shares have changed, and even halves are cut off.

# A quick sample cut off a member of an even split

**Found by** CI, where `TestASplitOfWideTablesHeals` failed once: one of 192 members was `cut off` 54 s into an even split. 54 further runs passed.

**How it showed.** In a split of over 96 members, a member now and then lost its standing for a few seconds, though nothing had changed.
The standing package's simulation of that split had 23 such lapses in 460,800 censuses. A trace of the test, with the split kept up for four minutes, caught the same:
21 of 49 on the member's side, two of them unbacked.

**Cause.** A split member renews its level by a quick sample of 48, and goes by it if 42% to 62% are on its side. That was meant to keep clear of the 40% that a split needs.
But the 40% is counted without voters that are unbacked, and the 42% with them. A few always are, since their own last sample was poor. So 21 of 49 was plain enough to go by, and 19 of 49 ended the level.

**Wrong guesses.** The hold-back before borrowing a split, which was the newest change: nobody borrows here, and the fault is as old as the quick sample.
A level that runs out during a quick census and the full one after it: over 3 s were always left.

**Fix.** A quick sample that would cut a split member off for want of votes is inconclusive, whatever the finding left out, and a full census follows at once. The simulation then had no lapse in 460,800 censuses.
Such a sample grants nothing and no level lasts past its term, so the model needs no change.

**Cost.** One more full census in about 20,000.

**Tests.** `TestAQuickSampleDoesNotEndASplit`, and `TestASampledSideThatHasShrunkIsCutOffByTheNextCensus` for a side that really is too small.

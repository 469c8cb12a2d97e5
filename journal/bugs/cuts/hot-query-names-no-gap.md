# A hot query's answers named no gap

**How it showed.** 39 peers searched a word whose range had lost three replicas. Most answers were `partial` without `gap_until` or `lost`. Once the loss was accepted they were whole, and named nothing.

**Cause.** A vote had no place for a gap. So a holder cast none under a loss, and relays had no proof to serve. Under an accepted loss it voted, and the gap was dropped.

**Fix.** A vote signs its holder's gap, of any kind. A ballot's gap is the mildest and earliest that five votes stay within, or all of four. So it takes as many liars to hide it as to hide a post.
A ballot whose gap is named by under three votes proves nothing, and the root picks other votes. Without that rule two hostile holders could mark any hot query as lost.

**Not taken.** Having relays serve no page under any gap. The crowd would go to the home for as long as the mark stands, which may be for good.

**Cost.** One byte a vote, and nine under a gap.

**Tests.** `TestAHotQuerysAnswersNameTheirGap`, `TestAGapIsNeitherHiddenNorInventedByAFewVotes`.

# Muted or deleted spam emptied the trends

**Found by** an independent, model-run trial of public reports.

**How it showed.** One author's twelve hashtags took every place. A reader who had muted them, and anybody once they were deleted, was told with no flag that nothing was busy.

**Cause.** The candidates were cut to twelve before mutes and deletes applied. So was each hashtag's page, to 20 posts.

**Fix.** Tallies name 48. The reader takes twelve at a time until twelve have a post that counts, and says `partial` if all 48 are not enough. A page that muted posts have filled is read again without them.

**Rejected.** Weighing tallies by authors, and lowering them at a tombstone. A tally knows nobody's mutes, so a few keys would do the same.

**Cost.** Up to 48 searches in place of twelve, and a longer request for tallies. In a quiet network, one author or lying member with 48 hashtags can have the list flagged.

**Test.** `TestSpamThatCountsForNothingLeavesTheTrends`.

# Quoted posts' links and attached text were dropped in silence

**Found by** an independent, model-run trial of public reports.

**How it showed.** In real exports, long tweets lost the link after their "…", Bluesky quotes lost what they quoted, and Threads posts lost their attached text.

**Cause.** Each format's reader took only the fields that it knew.

**Fix.** Each hands what is attached to one rule, which adds it as a last line. The text without it counts as a former reading, so a repeated import doubles nothing. A post that would be too long goes without, and is counted, since leaving it out would lose more.

**Test.** `TestQuotesAndAttachedTextsAreKept` and `TestAnAttachedTextThatDoesNotFitIsRemarkedOn`.

# A post that was lost after its first day was never put back

**Found by** a model-run reading of the documents.

**How it showed.** A word lost a post on its third day. The author's device ran throughout, and whole answers lacked the post from then on.

**Cause.** A device forgot a record's check after the look at one day.

**Fix.** It looks again after 4, 16 and 64 days, and so on, for its own posts and profiles.
Those appointments have keys of their own, since a far one among the others [is taken for a wrong clock's](../clocks/fast-clock-parks-rechecks.md). In a full store they make room for the checks of new records.

**Cost.** Four more looks in a post's first year, about 52 kB by [the earlier measurement](../../decisions/false-routes.md#the-author-looks-again) (computed). A check stays on the device's disk with its record, so the text of a post that another device deletes stays there until the next look.

**Left.** Answers lack the post with no flag until that look. Checks that an earlier release has ended do not resume. Deletes and apps' posts are still looked for only for a day. Making room has no test of peers.

**Test.** `TestAPostThatAWordLosesAfterItsFirstDayIsPutBack` fails without the fix. It replaces an expected failure of the plan alone.

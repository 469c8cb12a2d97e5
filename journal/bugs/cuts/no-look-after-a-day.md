# A post that was lost after its first day was never put back

**Found by** a model-run reading of the documents.

**How it showed.** A word lost a post on its third day. The author's device ran throughout, and whole answers lacked the post from then on.

**Cause.** A device forgot a record's check after the look at one day.

**Fix.** It looks again after 4, 16 and 64 days, and so on, for its own posts and profiles.
Those appointments have keys of their own, since a far one among the others [is taken for a wrong clock's](../clocks/fast-clock-parks-rechecks.md).

**Cost.** Four more looks in a post's first year, about 52 kB by [the earlier measurement](../../decisions/false-routes.md#the-author-looks-again) (computed). A check stays on the device's disk with its record, so the text of a post that another device deletes stays there until the next look.

**Left.** Answers lack the post with no flag until that look. Checks that an earlier release has ended do not resume. Apps' posts are still looked for only for a day, and [deletes](../purges/lost-delete-is-not-looked-for.md) were. A gateway that kept every stranger's post for good would fill its disk, and an app's device runs no peer, so nobody else can look. The holders of the author's shard could. But at the brief's size, a daily pass would be 1,700 posts a second, or a third of all publishing's lookups, and a loss would still go unflagged for a day. That was computed, not built.

**Later.** A check was optional on a nearly full disk, so the posts of such a device were never looked for. It is smaller than the receipt that is written with it, and now has the same claim to room: a post stays pending until both fit. We first did that for apps too, whose checks then kept their keys on a full gateway for a day.
That removed the rule by which late checks made room. Publishing a post again now brings a late look forward. Doing so on a post's first day too would have doubled the cost of resuming an import.
`TestAPostThatANearlyFullDeviceHasSavedIsPutBack` and `TestImportingAPostAgainPutsItBackUnderAWordThatHasLostIt` show both.

**Test.** `TestAPostThatAWordLosesAfterItsFirstDayIsPutBack` fails without the fix. It replaces an expected failure of the plan alone.

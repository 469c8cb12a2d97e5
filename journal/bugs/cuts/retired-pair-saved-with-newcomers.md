# What two retired members had saved with newcomers vanished without a flag

**Found by** an independent, model-run test of [the fix for retired majorities](retired-majority-posts-vanish.md).

**How it showed.** One of three peers slept while a fourth joined, and saved posts and deletes with the other two. Those three died. The sleeper retired the two that it knew, and with new fellows gave whole answers that lacked the posts.
The same happened with five newcomers, whom only a second sleeper had met.

**Cause.** A roll call ends with two unheard, and takes one member's word on strangers only then. Both rest on a side having three members of the baseline. But two of three are a majority.

**Fix.** An answer says when its side last started over. If anyone's did so since the break, and a retired member is unheard, one more counts as unheard. A caller on such a side also believes a lone namer, since its newcomers know the retired only by the survivor's word.

**Not taken.** Letting any one answer block the call would give that power to every liar. Telling the old baseline's size from the dates of enrolment fails, since returners enrol anew.

**Cost.** Retiring two of three or four flags every range for a day, as retiring half of a larger network does.

**Test.** `TestWhatTheRetiredSavedWithUnknownNewcomersIsFlaggedAsMissing`, and `A_PAIRS_NEWCOMER` in `dates.pml`.

# A roll call missed the members right after the range

**Found by** the random stories with sparse tables, at seed 10681 of 1,800 that were run.

**How it showed.** A cut moved so that it left eight neighbours on an island, still whole for a few seconds and holding what they had saved. Just before them on the ring was a newcomer
from the other side of the earlier cut, which had never heard of them. Its roll call found nobody unheard, so it would have answered without a flag.

**Cause.** A caller learns of members that it lacks from those on its roll, who name their absentees and the members *after* them. Nobody on the roll comes before the first members,
and they are absentees only once they are evicted, 12 s later. That has nothing to do with sparse tables; only those stories play a roll call in detail.

**Fix.** Each member also names the last eight between the range and itself. The rule only adds peers to be heard.

**Cost.** Up to eight more peers in an answer to a roll call. Older peers name none.

**Tests.** `TestARollCallAsksThoseRightAfterTheRangeWhomOnlyOtherTablesHave` in `internal/lease`, and that seed. The stories' own roll call follows the new rule. It was not shown on running peers.

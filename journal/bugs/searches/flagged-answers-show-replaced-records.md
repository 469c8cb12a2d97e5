# Flagged answers showed deleted posts and replaced profiles

**Found by** an independent, model-run test of recorded histories.

**How it showed.** Posts showed almost two minutes after their deletes, and profiles 98 s after they were replaced, some with every shard `responded`. The causes below were found by reading, and those runs were not repeated.

| Cause | Fix |
|---|---|
| If the disk was too slow to note a new profile, the one before was shown. | None. Showing neither was built (ebffb4ba) and undone: promise 4 forbids no profile after one that was shown. |
| The marks of pages that made no quorum were dropped, though their records were kept. | A marked result is left out. |
| [The rule for unread lanes](../load/deleted-post-beside-unread-lane.md) did not cover people. | It does. |

**Cost.** Where no quorum answers, one liar's marks can empty the flagged answer.

**What is left, and why.** If nobody who answers has heard of a delete, the post still shows, and its shard is `missing`. On the far side of a cut, a world in which the author has deleted it and one in which she has not send the reader the same packets.
So the only safe answer there is an empty one, for every search, for as long as the flag lasts. That can be a day after three replicas are lost, when no delete is hidden at all. We leave out what any page gives grounds to doubt, and no more.

**Test.** `TestAnAnswerWithoutAQuorumShowsNoPostThatOnePageMarksAsDeleted` and `TestAProfileIsNotShownBesideAnUnreadShardThatCanReplaceIt`. `TestKnownBugTheFarSideOfACutShowsADeletedPostUnderAFlag` shows the rest.

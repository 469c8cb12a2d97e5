Replaced by [copying from returners](../decisions/copying-from-returners.md), which leaves nothing to await.

# The flag of restoring ended half an hour after its restorers had gone silent

**Found by** a model-run reading of [the fix that made the flag](restoring-flag-has-holes.md).

**How it showed.** Three members returned with 20 posts, visited the replicas, and were switched off. After 35 minutes whole answers lacked the posts, which the replicas had seen.

**Cause.** A restorer's word lapsed half an hour after its last visit, whether it was done or unable to visit.

**Fix.** That time runs only while the member is present, or once it has been away for a day. Absent restorers are thus waited for as long as absent replicas are.

**Cost.** If three restorers stay away and a fourth fills the gap, the shard is flagged for a day where it was for half an hour. A replica keeps where a gap was, not what it was. So it can be for a late term, if three upgraded holders are replaced before they are done.

**Left.** The day's end is [that of any lost post](lost-post-flagged-for-a-day.md). The first visits took 2 s from when the sides met, in one run, and answers had no flag until then.

**Test.** `TestTheFlagOfRestoringOutlastsTheRestorersSilence` fails without the fix. `TestKnownBugAnswersAreWholeUntilAReturningSidesFirstVisits` shows the first moment after a heal.

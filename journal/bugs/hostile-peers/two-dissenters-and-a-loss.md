# Two hostile replicas and one loss stop a small network's writes

Still open. **Found by** the project's own documents.

**How it shows.** Two replicas refuse writes and name another set, and a third crashes. These are the times until a post was saved, for two placings of the liars, with a rate period of 10 s.

| Members | Saved after |
|--:|--:|
| 6 | 113 and 117 s |
| 7 | 14 and 15 s |
| 10 | 13 and 32 s |
| 20 | 15 and 33 s |

Among five members only two honest disks are left, so nothing can be saved.

**Cause.** From seven members on, the honest voters are a majority and change the set. Among six they are half, and too few for a ban. They must re-form, and [heed the dissent for a minute](../../decisions/replica-sets.md#two-liars-and-a-loss) first.

**What failed.** Without that minute the post was saved in 52 s. But two honest dissenters and an unheard third look the same, and may be serving under their set.
The attempt breaks the model's rule `FORCE_ONLY_LOST`, and `TestDissentPutsOffReformingUntilItsMembersComeRound` fails. It would buy a shorter wait with a risk of silent gaps, so it was dropped.

**Expected to fail.** `TestKnownBugTwoDissentersAndALossStopWritesForOverAMinute`.

Replaced by [copying from returners](../decisions/copying-from-returners.md), which leaves nothing to await.

# Answers had no flag while posts were restored, and restoring ended after a day

**Found by** a model-run reading of the code and the journal.

**How it showed.** Three of 20 members retired the rest and saved 20 posts. A minute after the sides met, whole answers lacked them. If no loan was to be had for a day, they were never restored. At 40 a minute, a day covers about 58,000 posts.

**Cause.** A replica did nothing about a gap that it could not take from a visitor. Restoring ran inside the loop that brings copies, which ends after a day because replicas then take no more.

**Fix.** Restoring comes first, and has no deadline. Its visits say that it is under way, and a replica flags a shard in which three such members have shown a gap.

| Option | Verdict |
|---|---|
| Flag on one visitor's word | Any member could flag any shard with one post that was never admitted. Nothing shows that a side has retired the rest. |
| The same, if the visitor has been away | A nap would buy that. |
| Make the replica's role `partial` | A gate lends only if the author's shard is unflagged, so restoring would wait for itself. Liars would also stop renames. |
| **Flag pages on three members' word, except those that are read for an admission** | Chosen. |

**What failed.** The end of restoring was first noticed at the next tour, so flags outlasted it by up to ten minutes.

**Cost.** Such shards are flagged for the minutes that restoring takes, and its tours go over the whole store until then. Three hostile members of a table can keep a shard flagged.
A gate of the last release lends nothing for an author whose shard is flagged in this way, so those posts wait until it is upgraded.

**Left.** There is no flag before the first visits, with under three holders back, or at replicas whose tables lack those. A lost lane is flagged only while the holders of its home restore. [A later fix](restoring-flag-has-holes.md) has the lone survivor and the lane.

**Tests.** `TestAnswersAreFlaggedUntilTheirPostsAreRestored` and `TestRestoringGoesOnAfterADay` fail without the fix.

Partly replaced by [ordering purges and posts by numbers](../../replaced/purges-by-numbers.md): no clock now decides what a cutoff covers.

# A post that was pending on another device appeared after `leave`

**Found by** the project's own documents and an earlier model-run check.

**How it showed.** A phone that woke after `leave` on a laptop published its pending post. A never-saved post whose device was gone could also stay on its terms.

**Cause.** A purge deleted only what it could list, and left nothing that a later post would meet. A post went to its terms as soon as it had left for one of its author's replicas.

**Fix.** A purge of all leaves a *cutoff* among the author's recalls: a tombstone whose ID holds the purge's `until` and when it was ordered. A post that asks its author's shard, as every retry does, says when it was accepted, and is shown a cutoff that covers it.
So old posts that are published after the purge still go through. A post of a shared identity leaves for that shard only within 5 s of such an answer, and for its terms only once it is saved there. It is thus stopped, or the purge's second listing finds it.

| Option | Verdict |
|---|---|
| A new kind of record | Peers that are not yet upgraded would refuse it. They store a tombstone. |
| The removed profile as the sign | A profile can be removed without the posts, and a purge need not touch it. |
| Bar every post dated before `until` for good | An archive could never be imported after a purge. |
| The cutoff takes a slot | A purge after a burst would wait a period, which may be a day. It is free, and fits no shard but its author's recalls. Replicas of the last release still ask for a slot. |

**Cost.** One more round trip for each post of an identity whose secret was exported or imported, or is an app's. The request to admit has one more field.

**What is left.** The posting device and its author's replicas must be upgraded. A post that comes while a cut hides every holder of the cutoff gets past it, and [is deleted afterwards](post-passes-purge-in-cut.md). A post that reached fewer than three of its author's replicas, all of them away during the purge, can show under `from:` later.

**Test.** `TestAPostThatWasPendingElsewhereNeverAppearsAfterAPurge`, `TestAPostThatWasOnItsWayElsewhereDoesNotOutliveAPurge` and `TestAPurgeTakesNothingOfTheRate`.

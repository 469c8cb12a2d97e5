# Purges and rechecks that cannot tell two histories apart

Not fixed.

**Found by** a model-run reading of the promises and the limits of rechecks. None of these had a test.

| What happens | The run that looks the same | Test |
|---|---|---|
| A recheck puts back a post that a copy of its folder deleted, once every shard has lost both. | Nobody deleted it: `TestAnUnsharedIdentitysPostThatEveryShardLosesIsPutBack`. | `TestKnownBugALookPutsBackAPostThatACopyOfItsFolderDeleted` |
| A shared identity's post that every shard has lost is not put back. | Another device deleted it: `TestALateLookBringsBackNoPostWhoseDeleteWasLostWithIt`. | `TestKnownBugASharedIdentitysPostThatEveryShardLosesIsNotPutBack` |
| In a cut, a post gets past the purge of its folder's copy. | There is no copy, and the author's holders have died. The write must then resume. | `TestKnownBugAPostGetsPastThePurgeOfItsFoldersCopyInACut` |

**What failed.** We took every identity for shared. The first and third were then gone, and a saved post that nobody had deleted stayed lost. By reading, every member's offline post would also wait for up to a day after the loss of its author's replicas.

[A post on one absent replica](../../replaced/post-on-absent-replica-outlives-purge.md) and [looks after the first day](../cuts/no-look-after-a-day.md) have entries of their own.

**Not a bug any more.** An app's post was said to get past a purge where its author's shard has split. `TestAChildOfAnAuthorsShardRefusesAPostFromBeforeAPurge` passes with no change.

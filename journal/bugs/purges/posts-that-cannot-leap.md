# A lost purge came back, and deleted the posts that could not take a leap

**Found by** our own tests of [the leap](lost-purge-returns-and-deletes-later-posts.md). A tester found the needless hold.

**How it showed.** An author purged, her shard was lost, and she then saved a backdated post. When the lost holders returned, they deleted it if it was an app's, if all of its words had a loss too, or if she had confirmed it under the flag.
On a link of 100 ms or more, her first such post was held as `purge` instead, though nobody may have purged.

**Cause.** The only way past a purge was a higher epoch, and an epoch is another id. An app's peer cannot sign the leap. Where all is lost, nothing tells a new draft from an old one, which another id would double. And an id that has been given out must not change.

**Fix.** Such a post keeps its id, and is signed as *exempt*. Holders do not apply a purge from before any leap to it, nor to its edits. The mark is the top bit of the text rules, which the signature covers and the sum does not. Released readers take any value there, and an app signs it like any other byte.
A later purge still deletes the post: its sweep lists it, and after a leap its cutoff applies as well. A post that is still pending is held by every cutoff, as before.

| Option | Verdict |
|---|---|
| Always leap, and recall the id of epoch 0 | Twice the slots. A returning original would lose its edits and replies, and a deleted one would stay public. |
| The device publishes the post again when its recheck finds it purged | It is missing for hours or days, and for good if the device is off. No gateway could. |
| A leap voids the purges before it | A returner has the purge already, and may copy the post before the leap. The mark must travel with the post. |
| A new flag in the record | Released modules would refuse every answer that has such a post. |
| **A mark in the text rules** | Chosen. |

We had rejected "holders spare what came after the gap", since the cutoff and the id still make a tombstone that readers accept. That is so, but only a hostile peer makes it. So the leap stays wherever it can be taken.

**A wrong guess.** That a post which has been online throughout never needs the hold. While its shard is flagged, a purge may run beyond a cut, and be the later of the two. So one that has met a flag is still held. One that has only been out of touch, as in an import that waits for the rate, was held too at first. It now passes if a confirmed clock puts it after the gap's date (`TestABackdatedPostThatWasTakenAfterALossAndHasWaitedIsNeitherHeldNorLost`).

**A regression, taken back.** At first a post was also exempt if it was confirmed under a flag, and an app's whenever its peer could not read its purges in a second. With no loss there is no leap, so every later purge had a low epoch too. A tester had an app sign three dated posts offline, and purge just before its peer lost its link: all three stayed.
One bit cannot say which purges came first. So only a post that has met a leap or a loss is exempt now (`TestHoldersPurgeAnAppsDatedPostThatWasSignedOffline`).

**Cost.** 0 bytes.

**What is left.** A hostile peer that has the lost cutoff can apply it (`TestKnownBugAHostileHolderAppliesALostPurgeToAnExemptPost`). After a second loss of one shard, a purge from between the two has an epoch from which nothing is exempt.
A post that is confirmed under the flag is now [exempt as of a time](hidden-purge-deletes-a-confirmed-post.md). A hidden purge still deletes an app's, and one whose peer could not read of the loss as it prepared that.
An app saves no leap. So once the loss is found, its purges have low epochs again, and only their peer's sweep deletes its exempt posts (`TestKnownBugHoldersLeaveAnAppsExemptPostOnceTheLossIsFound`). Such a purge is not `saved` until then.

**A failed attempt at the hostile holder.** We had an exempt post supersede the tombstone that a low purge implies, in six lines of `Record.Supersedes`. The hostile holder then deleted nothing. But `TestHoldersApplyToAConfirmedPostALaterPurgeAndNoHiddenOne` failed: a later purge of a low epoch could no longer delete the post. An app's purge has no other tombstones, so its exempt posts would stay public for good.
The two tombstones differ only in their purges' dates. To tell them apart, every replica and reader would need a signed time in the post, and released modules refuse a new field.

**Tests.** `TestALostPurgeThatReturnsSparesAnImportWhoseWordsWereLostToo`, `…SparesAnAppsImport`, `TestAFarDevicesFirstDatedPostAfterALossIsNeitherHeldNorLost`, `TestHoldersApplyToAnExemptPostOnlyThePurgesAfterALeap`.

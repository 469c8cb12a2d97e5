# One replica could make a delete `saved` while its post stayed

**Found by** an independent, model-run test of guards.

**How it showed.** A laptop asked for a tombstone's admission, and slept for 20 s. One replica wrote that tombstone to its fellows, and sent them `Cleared`. The laptop woke to a `saved` delete, and whole answers went on showing the post.

**Cause.** A replica took whoever first brought it a tombstone or profile for the author's device, and believed that peer's `Cleared`. The tombstone of a held post needs no admission, so anybody who had seen it could be first. With the duty, the replicas dropped the post's terms.

**Fix.** The author signs `Cleared`, and the signature is checked against the key in the duty's own record. Replicas no longer remember who wrote what. A replay does no harm, since what was signed stays true.

**Rejected.** Taking a delegate's signature too. A permit never ends, so a gateway that an app had used once could spoil all its later deletes.

**Cost.** A signature and about 100 bytes for each `Cleared`. Three replicas repeat the deletes and renames of apps that keep their own keys, and those of the last release's peers, which sign nothing.

**What is left.** A delete that was spoiled before this fix has lost its terms at the author's shard.

**Test.** `TestAReplicaCannotExcuseItsFellowsFromADelete`. `TestReplicasRepeatADeleteOnlyIfItsDeviceHasNotFinished` shows that the author's word still counts.

# A repeated delete was saved while those who knew its terms were missing

**Found by** a model-run reading of [an earlier fix](../cuts/tombstone-travels-without-its-duty.md).

**How it showed.** Three replicas of an author's shard had a post, and crashed. The other holders had only its tombstone. Another device repeated the delete and got `saved`, and a whole answer still had the post.

**Cause.** A tombstone with no duty beside it is taken for a finished delete. A replica that lacked the post asked only its fellows for that, and kept the tombstone alone if they were silent.

**Fix.** The writer has the post, since its admission has shown it. So it offers the post with the tombstone, and a replica that lacks both takes the tombstone only together with the duty.
A post that no replica has shown to the writer is never offered, since it may never have left the device.

**What failed.** In 03e20af5 a delete that did not know its post's terms needed one acknowledgement with no flag, as a change of a profile does.
But after the loss of three replicas such deletes then stayed pending for as long as the flag, and writes must resume. `murmur-lab run handover` failed so on seeds 3001, 3009 and 3028, and we took the rule out.

**Not built.** A holder could note on disk that it has seen a duty done, and vouch for that tombstone under a flag. No stored tombstone has such a note, so their repeats would stay pending in the same way.

**Cost.** A replica that lacks the post is asked twice, and no longer asks its fellows. Each of the others gets two more bytes.

**Left.** A tombstone is still kept alone if the fellows are silent and its writer or its replica is of an earlier release, or it comes by an appeal or a summons, or the disk has no room for the duty.

**Tests.** `TestARepeatedDeleteWaitsForItsTermsThoughAllWhoHadItsPostAreMissing` fails without the fix. `TestKnownBugARepeatedDeleteIsSavedWhileTheHoldersOfItsDutyAreMissing` plants tombstones that are alone. The post goes once one of the three returns.

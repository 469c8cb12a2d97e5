# A repeated delete was saved while those who knew its terms were missing

**Found by** a model-run reading of [an earlier fix](bug-tombstone-travels-without-its-duty.md).

**How it showed.** Three replicas of an author's shard had a post, and crashed. The other holders had only its tombstone. Another device repeated the delete and got `saved`, and a whole answer still had the post. The test plants those disks.

**Cause.** A tombstone with no duty beside it was taken for a finished delete, even by replicas that knew that they may lack writes.

**Fix.** A delete that does not know its post's terms needs one acknowledgement with no flag, as a change of a profile does.

**Cost.** A repeated delete stays `pending` while its author's shard is flagged, which can take a day. A replica of an earlier release does not say that it is flagged.

**Test.** `TestARepeatedDeleteWaitsWhileTheHoldersOfItsDutyAreMissing` fails without the fix.

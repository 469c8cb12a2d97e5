# A repeated delete was saved while those who knew its terms were missing

Not fixed.

**Found by** a model-run reading of [an earlier fix](bug-tombstone-travels-without-its-duty.md).

**How it showed.** Three replicas of an author's shard had a post, and crashed. The other holders had only its tombstone. Another device repeated the delete and got `saved`, and a whole answer still had the post. The test plants those disks.

**Cause.** A tombstone with no duty beside it is taken for a finished delete, even by replicas that know that they may lack writes.

**What failed.** In 03e20af5 a delete that did not know its post's terms needed one acknowledgement with no flag, as a change of a profile does. That passed the test.
But after the loss of three replicas such deletes then stayed pending for as long as the flag, and writes must resume. `murmur-lab run handover` failed so on seeds 3001, 3009 and 3028, and we took the rule out.

**Not tried.** A holder could note on disk that it has seen a duty done, and vouch for that tombstone under a flag.

**Test.** `TestKnownBugARepeatedDeleteIsSavedWhileTheHoldersOfItsDutyAreMissing`. The post goes once one of the three returns.

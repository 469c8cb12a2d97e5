# A delete was saved while its post showed, on three holders' word

**Found by** our own attack on [finished tombstones](../../decisions/finished-tombstones.md#one-replicas-word).

**How it showed.** A post had reached its word and not its author's shard. Three holders there had its tombstone as finished, as an earlier release leaves it, or a liar from which two newcomers copy. A delete from a device that did not know the post said `saved`.

**Cause.** We had concluded that nothing tells such a tombstone from a true one. But it always has a recall beside it, since the delete began before the shard knew the post. An ordinary delete has none.

**Fix.** A holder that has such a recall says so. The device then [asks every range](../../decisions/strays.md) for the post, deletes what that shows, and only then says `saved`.
That is too dear for the usual end of a recall, in which the post's own device drops it. So whoever has the secret and has reached the terms first saves a note of that among the recalls, which no liar can sign. With the note, or on a peer that has seen the delete through, nobody asks the ring.

**Not chosen.** Keeping a first copy's marks unfinished until three holders agree. It does nothing for an earlier release's, and a founder's old deletes would be pending for ever when repeated.

**Cost.** The delete of a recalled post takes one more write. If holders or a gateway have finished it, or an earlier release, a device that has missed that makes a pass of the ring, and waits for any range that is in doubt.

**Tests.** `TestThreeHoldersFinishedTombstoneDoesNotEndADelete`, `TestTheDeleteOfAPostThatItsDeviceHasDroppedDoesNotAskTheRing`.

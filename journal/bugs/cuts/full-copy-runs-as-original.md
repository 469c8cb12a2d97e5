# A backup that was restored on a full disk ran as the original

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The peer saw that its folder was a copy, could not record that, and went on. A purge that had been cancelled since the backup deleted every post, because deletes may use the reserve. Five replicas that were restored so answered without later posts, unflagged.

**Cause.** The copy was noted in one ordinary update with the new mark, whose failure was only logged, so that [a peer starts on a full disk](../disks/full-disk-no-start.md).

**Fix.** The note is an update of its own, and both may use the reserve. If the note still fails, the peer does not start, and says why.

**Cost.** A copy on a disk with no room at all, not even the reserve, needs some before it starts.

**Tests.** `TestACopyIsNotedInAFullStore` and `TestACopyThatCannotBeNotedIsReportedAndStaysOne`, which failed before.

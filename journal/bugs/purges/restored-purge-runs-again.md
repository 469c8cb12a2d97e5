# A purge in a restored backup ran again, and deleted saved posts

Found by an independent, model-run test of the operator's tools.

**How it showed.** A folder was backed up with a purge pending. The purge ended, or was cancelled, and old posts were imported. After a restore they were deleted with no question.

**Cause.** Each running order is resumed at a start. The peer knew that its folder was a copy, but told only the replica.

**Fix.** The update that marks a copy also has its purges wait for confirmation, as those of the second release do.

**Cost.** After a folder is moved to another disk, a pending purge must be asked for again. A volume snapshot [passes for a restart](../disks/restored-together.md), so its purges still resume.

**Test.** `TestARestoredPurgeWaitsToBeAskedForAgain`.

[Single deletes](../disks/restored-delete-was-cancelled.md) wait in the same way.

# A restored backup made a delete that had been cancelled

**Found by** reading the fix for [restored purges](../purges/restored-purge-runs-again.md).

**How it showed.** A delete was pending offline, the folder was backed up, and the delete was cancelled. After a restore the saved post was gone.

**Cause.** A cancel leaves no trace outside its folder, and a copy resumed every pending delete.

**Fix.** The update that marks a copy has each delete that could still be cancelled wait for `confirmation`. It goes on when it is repeated, when a purge covers its post, or if the author's shard shows that the original has made it.

**Wrong guess.** This was first left open, since every move of a folder would leave up the posts whose deletes were pending. But those were never called saved, and stay listed. A lost post cannot be brought back.

**Rejected.** Leaving a signed note of each cancel on the network. A cancel works offline, and the device may be lost before it is online again.

**Cost.** After a folder is moved or restored, its unsent deletes must be asked for again.

**What is left.** A volume snapshot [passes for a restart](restored-together.md), so its deletes still resume.
A cancelled post or profile in a backup is still made. No request could confirm those, and unlike a delete they can be undone.

**Tests.** `TestARestoredBackupRunsNoDeleteThatWasCancelled` and `TestARestoredDeleteGoesOnOnceItIsKnownToBeMeant`.

**Expected to fail,** for what is left: `TestKnownBugARestoredBackupPublishesAPostThatWasCancelled`.

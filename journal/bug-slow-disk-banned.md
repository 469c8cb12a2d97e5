# An honest replica with a slow disk can be banned

Still open. **Found by** the project's own documents.

**How it shows.** Three hostile fellows leave it without a lease and put it on trial under a false precedent. With syncs of 10 s, all 13 jurors vote against it.

**Cause.** A compelled replica must have the record on disk in time, and a jury cannot tell a slow disk from an excuse.

**Fix.** None was tried.

**Expected to fail.** `TestKnownBugAnHonestReplicaWithASlowDiskIsBanned`.

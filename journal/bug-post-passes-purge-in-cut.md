# A pending post got past a purge while a cut hid the cutoff

**Found by** a model-run reading of [the cutoff's design](bug-leave-misses-pending.md).

**How it showed.** A phone returned while every holder of its author's shard was beyond a cut. Its post from before a saved purge was published, and stayed.

**Cause.** The set that re-forms knows of no cutoff, and writes must resume there.

**Fix.** A post of a shared identity that was told that the shard is in doubt is noted when it is saved. Its peer reads the recalls until they are whole, and deletes the post if a purge covers it.
A cutoff does not show whether its purge was cancelled, and a saved post must not go for one that was. So a purge saves a second cutoff as it ends, made a microsecond earlier, and only the pair counts.

**Rejected.** Holding such posts back during the doubt. That would stop a shared identity's writes for up to a day after three replicas are lost.

**Cost.** One more write at the end of a purge, which takes a slot among replicas of the last release. A peer with such a post reads the recalls every 30 s while they are in doubt.

**What is left.** The post shows until then. It stays if its key is an app's, if its device does not return, or if the purge has not ended when the recalls are whole and then misses it.

**Tests.** `TestAPostThatGetsPastAPurgeInACutIsDeletedAfterIt` and `TestAPostThatGetsPastACancelledPurgeStays`.

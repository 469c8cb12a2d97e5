# An honest replica with a slow disk could be banned

**Found by** the project's own documents.

**How it showed.** Three hostile fellows left it without a lease and put it on trial under a precedent. With syncs of 10 s, every honest juror voted against it.

**Cause.** A compelled replica must have the record on disk within 6 s, and a jury cannot tell a slow disk from an excuse.

**Fix.** The replica can tell. If a compelled write is still syncing after 4.5 s, it resigns, as one with a failed store does, and stays out for three hearings. A peer that
is no member signs no answer to a summons, so each juror finds it absent and acquits. Jurors of earlier releases do so too.

**Not taken.** A signed "my disk is slow" that acquits: every hostile replica would sign it, and keep its place. A longer trial only moves the limit.

**Cost.** The peer is out for 9 s or more where it was out for ten minutes. It joins again by itself.

**Test.** `TestAnHonestReplicaWithASlowDiskIsNotBanned` tries writes and claims with syncs of up to 30 s. Its post has a true admission, since a trial without one no longer convicts anybody.

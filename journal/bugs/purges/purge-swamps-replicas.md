# A large purge held up the posts of its replicas' own members

**Found by** an independent, model-run test of crashes, hangs and guards.

**How it showed.** Deleting 5,000 posts piled up 2,500 duties at each replica, and replies there took up to 6.5 s.

**Cause.** The author's word that it was done reached only running duties, and each displaced record had the whole outbox parsed under the lock that writes need.

**Fix.** A duty that waits on disk is excused too. Duties are told by their keys, so only a task that can start is read, and none while there is no room. The same run now has at most 518 duties, and replies within 0.1 s.

**Test.** `TestADutyThatWaitsOnDiskIsExcusedToo`.

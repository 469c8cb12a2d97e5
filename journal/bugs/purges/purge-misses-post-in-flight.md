# A purge missed a post that was still being admitted

**Found by** an independent, model-run test of the write path.

**How it showed.** A purge said `saved` one second after a post of the same peer, which was then saved and stayed.

**Cause.** The purge listed the outbox on disk, and a write is only in memory for up to 2 s.

**Fix.** From the moment of its order a purge bars its posts. Those under way are stopped and put in the outbox, and a new one is refused under the lock that starts jobs.

**Test.** `TestAPurgeStopsAPostThatIsStillBeingAdmitted`.

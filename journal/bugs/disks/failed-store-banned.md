# A peer whose store had failed kept its place until it was banned

Found by an independent, model-run test of the operator's tools.

**How it showed.** After one failed sync a peer stayed a replica for about 100 s. With deletes in the traffic its neighbours often banned it first, so that the advised restart left it catching up for ten minutes.

**Cause.** Only a full disk made a replica resign. One that could not serve for another reason signed excuses under a precedent, which is guilt.

**Fix.** The leasing loop checks the store at every step, and a failed acknowledgement wakes it. A peer whose store has failed or gone resigns, in a network of any size, and does not announce itself again until the check passes.
The check after each request also covers the outbox's "nothing owed", which a failed store used to say.

**Cost.** A network of five has four members while one store is broken, as it would if that peer were down.

**Test.** `TestAPeerWhoseStoreHasGoneGivesUpItsPlace` in `internal/node`.

**What is left.** The peer still needs a restart (`TestKnownBugOneFailedSyncStopsAStoreUntilItIsReopened`). Opening the store again in place was not tried.
The update that failed may or may not be on disk, so all that the peer has in memory would have to be read anew, which is what a restart does.

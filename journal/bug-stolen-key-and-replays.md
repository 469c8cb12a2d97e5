# A stolen key opens old traffic, and old requests run again

Still open. **Found by** the project's own documents.

**How it shows.** A stopped peer's key opens a request that was recorded earlier, and lets its thief pose as any third peer to its owner. A request of an hour ago runs again after a restart.

**Cause.** Pair keys come from the two long-term keys alone, with no handshake, and the calls that have been seen are kept in memory.

**Fix.** None was tried. It needs a handshake such as Noise's, which is a new wire version and a round trip at each first contact.

**Expected to fail.** `TestKnownBugAStolenKeyOpensRecordedTraffic`, `TestKnownBugAStolenKeyPosesAsAnyoneToItsOwner` and `TestKnownBugARecordedRequestRunsAgainAfterARestart`.

# A cut-off peer refused searches with `from:me`

**Found by** an independent, model-run test of the fixes.

**How it showed.** Offline, with 400 searches under way, 1,208 of 1,500 got a 503. With `from:KEY` all were answered, and flagged.

**Cause.** Such a search is [run with no time at all](../load/late-under-strain.md), and the look-up of the identity gave up before it had looked.

**Fix.** A search reads the key at once. Only a write needs to wait for a removal of the identity.

**Test.** `TestACutOffPeerFlagsSearchesForOnesOwnPostsToo`.

# Restoring took a profile's stale leftover

**Found by** an independent, model-run test of the core.

**How it showed.** Forty people changed their username and then their bio on a side that had retired the rest. After the sides met, 1 to 6 of them were not found by their new name, with no flag.

**Cause.** A rename leaves that version under the old names. Restoring kept one entry for each ID, the last in the store's order. If that was such a leftover, it saw that the author's shard had a later version, and called the profile done.

**Fix.** It takes the newest version that it holds. If the author's shard has a still later one, it [goes on with that](../purges/restore-leaves-deletes.md).

**Cost.** None beyond the writes that were missing.

**Test.** `TestTheNewestProfileIsRestoredToItsNamesAndItsFormerNames`.

# Any author could hide others' posts during a fold

**Found by** an independent, model-run test of guards.

**How it showed.** A client signed tombstones of its own, with the time and hash of ten saved posts, and wrote them to a tag's home before its lanes were folded. Whole answers then lacked those ten for good.
A mimic of a tombstone likewise kept that from the home, and a deleted post that lay there showed again.

**Cause.** A lane lists its records by reference, which is a time and a hash. To spare itself a deleted post, the home took a record for held if any entry's id had that time and hash.
But the author of a tombstone chooses both.

**Fix.** The home holds a record only if the hash of one of its own records says so, by the same test as for a writer's offer. It fetches any other, and the usual merge under the whole id decides.
Folds are only in memory, so the restart that upgrades a holder makes it copy what it lacked.

**Not taken.** Whole ids in a lane's list would triple it, and change the wire.

**Cost.** A post that is deleted at the home but not yet in its lane is fetched in vain.

**Test.** `TestAStrangersTombstonesKeepNothingOutOfAFold`.

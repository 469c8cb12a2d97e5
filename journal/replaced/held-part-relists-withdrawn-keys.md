Replaced by [sets of keys](../decisions/sets-of-keys.md), which have no copies and no notes.

# The keys of a held part went public with the next publishing

**Found by** an independent, model-run test of [the hold](withdrawal-misses-pending-parts.md).

**How it showed.** A phone's part was held for the laptop's withdrawal. Its next publishing listed the withdrawn keys.

**Cause.** A publishing took every pending part for a piece of the list.

**Fix.** It first deletes the parts that a withdrawal holds, along with those that are older than that.

**Test.** `TestAHeldPartGivesTheNextPublishingNoKeys`.

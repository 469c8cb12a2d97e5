Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# A confirmed edit brought back a field that its device had cleared

**Found by** an independent, model-run test of recent fixes.

**How it showed.** An offline phone set its display name and bio, a laptop renamed, and the phone cleared the bio. Confirming the first edit, which was held, published the bio.

**Cause.** The settled fields decided whether an edit was held, but not what it set.

**Fix.** A profile takes its settled fields from the version before it, when it goes out and in the pending list.

**What is left.** By reading, an edit that is already held when the later one goes out is not told of it, and is confirmed as it is listed.

**Test.** `TestAConfirmedEditLeavesAFieldThatItsDeviceHasSinceCleared`.

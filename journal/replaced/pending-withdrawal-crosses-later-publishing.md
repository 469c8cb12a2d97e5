Replaced by [sets of keys](../decisions/sets-of-keys.md), which have no copies and no notes.

# A withdrawal that met an outage left its keys public, or erased a later list

**Found by** an independent, model-run test on real processes.

**How it showed.** A phone withdrew its list and lost its link. A laptop then published a key. It copied the withdrawn keys, or relied on the part that the phone later deleted.

**Cause.** Since [a publishing keeps other devices' keys](../bugs/writes/mute-list-wiped-by-new-device.md), it must know of a withdrawal, which only its deletes showed.

**Fix.** It reads [the withdrawal's note](withdrawal-misses-pending-parts.md), and first deletes the parts that are older.

**Cost.** One more read for a shared secret, and two after any withdrawal. Older parts also go if their member had cancelled their deletes. So did [confirmed ones](../bugs/cuts/confirmed-part-lost-at-next-publishing.md).

**What it left.** [A pending unmute](copies-relist-unmuted-keys.md) could still be copied back, and so could [a withdrawal by an app's key](apps-withdrawal-misses-pending-parts.md).

**Test.** `TestAPublishingFinishesAWithdrawalThatIsPendingElsewhere`.

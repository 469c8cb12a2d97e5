Replaced by [sets of keys](../decisions/sets-of-keys.md), which have no copies and no notes.

# Mutes became public after a withdrawal, if they were pending on another device

**Found by** the fix for [withdrawn mutes](../bugs/writes/withdrawn-mutes-stay-public.md), which left it.

**How it showed.** A phone's list was pending when it went offline. The laptop withdrew the list, and was told `saved`. The phone came back and published its keys.

**Cause.** A withdrawal only deleted what it could read.

**Fix.** It first leaves a dated note among the author's recalls. A part that has been pending looks for one before and after it is sent, and is held as `purge` if it may be the older. Replicas of earlier releases store the note as a cutoff that holds nothing.

**Rejected.** A purge's cutoff, by reading. It would hold the identity's other pending posts too.

**Cost.** If the secret is shared, a withdrawal takes one more write, and ends with a 503 if that fails. A pending part takes two more reads, and waits while the recalls are flagged.

**What is left.** Devices of earlier releases. [An app's key](apps-withdrawal-misses-pending-parts.md) and [two publishings that cross a withdrawal](copies-relist-unmuted-keys.md) were fixed later.

**Test.** `TestAWithdrawalHoldsThePartsThatArePendingElsewhere`.

# Two snapshots at new addresses hid a post

**Found by** [reading](bug-snapshot-at-the-same-address.md#two-snapshots-at-new-addresses), and then shown in virtual time.

**How it showed.** Snapshots of two running replicas started beyond a cut. Their originals saved a post with a third. The snapshots and the set's other two gave whole answers without it.

**Cause.** They passed for restarts, and four of five then renew a lease.

**Fix.** A peer that may be doubled is no longer taken to have caught up. Until it has, it counts as a copy wherever a member is silent, in renewals and in roll calls.
With everybody present it does not, so a whole network can still move.

**What failed.** Counting movers in renewals alone passed the old test, which looked for a post once. A stricter one had whole answers without it from 22 s on: the snapshots had renewed before they knew their addresses.

**Cost.** If two replicas get new addresses while a third is down, their range is flagged until it returns. They get the same packets as the snapshots (`TestKnownBugTwoNewAddressesAndACrashFlagAnswers`).

**Tests.** `TestCopiesOfTwoReplicasHideNoPostOfACutsFirstSeconds`, and `COUNT_MOVERS` in `model/restart.pml` and `model/restore.pml`.

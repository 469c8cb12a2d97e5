# A restore stopped at a follow, with "the list has been withdrawn"

Found by a tester, by following the guide to a theft, on processes.

**How it showed.** Another device had deleted all posts. `--restore` exited with that conflict and had restored nothing. A second run worked.

**Cause.** A peer that has not heard of a purge signs an old date in the old epoch. A post then meets the cutoff, and its request signs it again. A set's record was dropped as withdrawn, which is right for a change of a list, and the request took that for final.

**Fix.** The drop says that a purge was its cause, and a request for a single draft signs that again, as it does a post. A change of a list still ends there.

**Rejected.** Ending the record as a post is ended. That works only within the request's first 2 s and before the record is in the outbox, and a job does not know whether it is part of a change.

**Test.** `TestARestoreOfFollowsPassesAPurgeThatItsDeviceHasNotHeardOf`.

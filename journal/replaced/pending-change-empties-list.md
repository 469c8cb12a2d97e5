Replaced by [sets of keys](../decisions/sets-of-keys.md), which have no copies and no notes.

# A list of mutes lacked keys while its change was pending

**Found by** an independent test, as a lead from reading the code.

**How it showed.** A member unmuted one of two keys and published. While the new part was pending, the list had neither key.

**Cause.** A change deleted the old parts as soon as the new ones were accepted, saved or not.

**Fix.** The outbox sends no delete of a part while an earlier part of that author is pending.

**Not chosen.** Leaving the old parts to the next change. A `pending` reply promises that the peer finishes the work, and an unmuted key would stay public.

**Cost.** An unmuted key stays on the list until the new parts are saved.

**Test.** `TestAPendingChangeKeepsTheKeysThatStayAndPublishesItsUnmuteOnce`.

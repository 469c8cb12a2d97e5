Replaced by [ids that never change](../decisions/ids-never-change.md).

# On a laptop that had ever slept, a restart dated offline writes too early

**Found by** an independent, model-run test of the fixes to writes.

**How it showed.** A machine had slept for eight hours since it booted. Its peer took a purge offline and restarted. The purge spared what other devices had posted in those eight hours, and an old purge dropped a new import.

**Cause.** The time since the peer's start included all sleep since the boot, so this run seemed to have begun hours ago, and writes of the run before were dated before that.
No test saw it, because a test's clock had never slept before its start.

**Fix.** Sleep counts from the peer's start. Writes that are still pending get the right date, since that is worked out when they go.

**Test.** `TestSleepBeforeTheStartMovesNoMomentOfAnEarlierRun`.

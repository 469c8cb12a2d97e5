Replaced by [copying from returners](../decisions/copying-from-returners.md), which leaves nothing to await.

# Restorers that restarted midway left restored words flagged

**Found by** an independent, model-run test of [restoring from clients](../bugs/disks/client-restores-nothing.md). No release had it.

**How it showed.** Three clients were restarted with half of 40 posts restored. All posts were then found, but over half of their words stayed `partial`.

**Cause.** A restorer kept in memory which terms it had told, so its next run never told them of the end.

**Fix.** It keeps those on disk, for two syncs a term.

**Test.** `TestClientsThatRestartWhileTheyRestoreLeaveNoFlags` fails without the fix.

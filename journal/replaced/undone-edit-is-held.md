Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# An edit that its own device had undone was held

**Found by** an independent, model-run test of the fixes.

**How it showed.** Offline: set a bio, clear it, change the display name, restart. The first edit was then held for "another device", though there was none.

**Cause and fix.** As for [the bio that was published](undone-edit-is-published.md). With right clocks the earlier version is the lower, so it was held instead.

**Tests.** `TestAnEditThatItsDeviceUndidIsNeitherMadeNorHeld`, `TestAnEditThatItsDeviceUndidIsNotHeldForAnothers`.

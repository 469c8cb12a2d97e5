Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# A bio that its own device had cleared was published

**Found by** an independent, model-run test of the fixes.

**How it showed.** Offline, a phone set a bio, restarted with a wrong clock, cleared the bio and changed the display name. Back online with the right time, it published the bio. A crash just after the last edit was saved did the same.

**Cause.** The fix for [overtaken edits](overtaken-edit-is-lost.md) had an earlier edit judge by values whether a later one had taken it in. A field that was set and cleared looks untouched. The earlier edit then went on, and its version was the higher.

**Fix.** The update that marks a profile as sent also notes, in each earlier one of the device, the fields on which it has had the last word. One with none left is never sent, held or built on.

**What is left.** A profile that an earlier release had begun to send has made no such notes. An edit that it undid can then be held, and must be cancelled.

**Tests.** `TestAnEditThatItsDeviceUndidIsNeitherMadeNorHeld`, `TestACrashAfterTheLastEditBringsNoEarlierOneBack`.

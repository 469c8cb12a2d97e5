Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# A sent edit that met a restart wiped another device's saved edit

**Found by** an independent test of the fix for [crossing edits](crossing-edits-lose-one.md).

**How it showed.** A laptop changed the display name offline. A phone then changed the bio, lost its link as that went out, and was killed. The laptop saved its edit. When the phone started, the display name was the old one again, and nothing was held.

**Cause.** What an edit rests on was only in memory. After a restart, any lower version passed for one that it was built on.

**Fix.** The update that marks an edit as sent also stores its base, and the fields that it has from that.

**Cost.** One added field in the outbox. An edit that an earlier release sent lacks it, and wins whole as it did there.

**Test.** `TestASentEditKeepsAnEarlierSavedOneThroughARestart`.

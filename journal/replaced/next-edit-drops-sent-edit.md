Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# A device's next edit made its overtaken one vanish

**Found by** an independent test of the fix for [crossing edits](crossing-edits-lose-one.md).

**How it showed.** A phone changed the bio and lost its link as that went out. A laptop saved a display name. The phone came back and at once changed the username. The bio was the old one, with nothing pending or held.

**Cause.** A sent edit lost all say once a later one of its device had gone out. But the later was built on the laptop's version, and had none of its changes.

**Fix.** A sent edit loses only the fields that the later sets, as an unsent one does, and is held if another of its fields is passed over. It still signs no third version, which could displace the later.

**Cost.** None.

**Test.** `TestASentEditIsHeldThoughItsDeviceHasSetOtherFieldsSince`, and `TestASentEditEndsIfItsDeviceHasSetItsFieldsSince` for an edit that must not be held.

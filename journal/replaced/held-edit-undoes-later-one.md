Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# A confirmed edit undid what its device had saved since

**Found by** an independent test, as a lead.

**How it showed.** An edit of the bio and the display name was held. The same device then saved another bio. Confirming the held edit brought the old one back.

**Cause.** A profile that goes out takes its fields from the say of the device's earlier ones, but the list of those left out the held.

**Fix.** It now has them, and a new profile is ranked after them. A held change with no field left ends. A held removal stays a removal, unless a username has been set since.

**Test.** `TestAHeldChangeGivesWayToWhatItsDeviceSetsLater`.

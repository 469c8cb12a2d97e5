Replaced by [profiles that merge field by field](../decisions/profiles-by-fields.md).

# An edit was held for a version that was never saved

**Found by** rerunning an independent test's script for an earlier bug. 4fead28f passes it.

**How it showed.** A laptop's rename reached one replica, which then died. A phone's crossing rename had been held for it. The phone went on showing the laptop's name, and everyone else the old one.

**Cause.** A write that met a later version used to carry that on. Holding it for the member dropped this work.

**Fix.** The device takes on a duty to save the version that holds its edit. A first try asked for a free admission, as holders do, and the version stayed unsaved.

**Cost.** One slot of the author's rate.

**Test.** `TestAProfileIsNotSavedOnOneReplicasWordOfALaterOne`, whose rename now checks the profile before the confirmation too.

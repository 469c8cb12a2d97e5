# An app's removal of its profile was `saved`, and the profile stayed

**Found by** an independent, model-run test of the clients, from the code.

**How it showed.** The removal was prepared, another change was saved, and then the removal was submitted. A whole new profile was lost in the same way.

**Cause.** The version is fixed at `prepare`, and only an edit was checked against later ones. The other writes met the later version, and called that saved.

**Fix.** Any profile of an app that a known version supersedes gets a 409, unless this peer has taken it before. `WithSigner` prepares it again.

**Cost.** A note of 21 bytes for each, as for an edit. A repeat of a replaced one on another peer, or from before an upgrade, gets the 409 too. If the profile cannot be read, the later version still wins, as between two devices that do not see each other.

**Tests.** `TestAnAppsProfileThatWasOvertakenIsNotCalledSaved` and `TestASignersProfilesAtOnceAreAllSaved`.

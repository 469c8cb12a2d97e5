# One member could ban an honest one where jurors sent from other addresses

**Found by** an independent, model-run test of links.

**How it showed.** Seven machines advertised floating addresses and sent from their own. An eighth put one on trial with a true precedent, and six honest jurors voted against it.

**Cause.** A replica knew a juror only if the summons came from its listed address. To any other caller it signed an empty reply, which under a precedent is an excuse. Behind NATs that change ports, the same rule kept every trial from opening.

**Fix.** `Overlay.Caller` finds a member by its key, which the transport has proven. Summonses, trials, read-backs, endorsements, urgent repair and loans use it. A read that a contact starts still goes by address, since its page is sent there.

**Rejected.** Not signing for a caller that is unknown. A juror counts that as silence, which convicts after three hearings and with no precedent.

**Cost.** A pass over the table for a caller that is not at the place of its address.

**Test.** `TestAJurorIsKnownByItsKeyWhereverItSendsFrom` and `TestACallerIsKnownByItsKeyFromAnotherSubnet`.

# Publishing from a new device wiped the list of mutes

**Found by** an independent, model-run trial of public reports.

**How it showed.** A warden had published 40 keys. On a second machine they muted one more and published, which deleted the 40.

**Cause.** The list was made equal to that peer's mutes, and those do not move between devices.

**Fix.** The peer remembers unmutes. Publishing adds what is muted there, removes what was unmuted there, and keeps the rest. The command says how many it kept.

**Cost.** Earlier releases noted no unmutes. A listed key that was unmuted before the upgrade, with no publishing since, must be unmuted again.

**Test.** `TestASecondDeviceTakesOnlyWhatItUnmutedOffAList`.

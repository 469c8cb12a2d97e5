# On a full disk a member could not leave, remove a profile or delete with a key

Found by an independent, model-run test of the operator's tools.

**How it showed.** With the file system full under a running client, `profile --remove` and `delete --key` got 507, so `leave` left the profile public. People not yet seen were not found, and the status named no problem.

**Cause.** Only a tombstone's own entry could use the reserve. Only a replica reported a full disk.

**Fix.** A profile's removal, its entry among the seen profiles, and the permit that comes with either kind of taking back now use the reserve. The store remembers that it refused an update, and the status asks it whether that would fit now.

**Not fixed.** Profiles that the peer has not seen are still withheld, under a flag, and the status now says why. One that is shown must be on disk first, or a restart could show an older one.
Letting them use the reserve would only put that off, and would spend the room that deletes need.

**Tests.** `TestAClientOnAFullDiskSaysSoAndCanStillTakeThingsBack`, and `TestAClientOnAFullDiskFindsPeopleThatItHasNotSeen`, which is expected to fail, in `internal/node`.

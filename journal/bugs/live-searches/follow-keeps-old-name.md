# `search --follow` kept the first name that it saw

Fixed. **Found by** an independent, model-run test of the clients and imports.

**How it showed.** After a rename or a removed profile, new posts were printed under the old name for as long as the command ran. An author whose first lookup was late never got one.

**Cause.** The command's cache of names never expired.

**Fix.** A name is looked up again after 10 s, the time in which a change is due. That costs a lookup for each author who has posted since.

**Test.** `TestALiveSearchFollowsARenameAndARemoval`.

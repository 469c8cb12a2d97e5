# A peer that had seen a pending rename found the person under neither name

**Found by** the fix for [pending renames](pending-rename-hides-person.md), which left it.

**How it showed.** While the new name's replicas were busy, the person's own phone found nobody under either name, and neither did a peer that had met them by their display name. `from:@` said that nobody has the new name, also at a peer that had fetched the profile.

**Cause.** Such a peer may not show the old version again, and took the new name's list from its shard alone.

**Fix.** It keeps in mind the last 256 keys whose rename it has seen, or whose profile it has fetched. If a list lacks one that belongs there, it asks the key's own shard, and adds what that bears out. A search for the old name brings the key to mind again after a restart.

**Rejected.** Making such keys familiar, which has the same effect for people. Anybody could then get ahead in a list by a rename.

**Cost.** One more read for such a search, and a look at up to 256 stored profiles for each list.

**Test.** `TestAPeerThatHasSeenAPendingRenameFindsThePersonUnderTheNewName`.

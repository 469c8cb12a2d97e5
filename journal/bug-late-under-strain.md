# Replies come late or not at all under strain

Fixed in part. **Found by** the project's own documents and an earlier model-run check.

**How it shows.** A peer that is cut off refuses 705 of 1,000 searches at 200 a second. A sync of 1 s makes a publish reply after 3 s. With 300 ms for each signature, an answer takes 6 s. Where all peers freeze for most of the time, a post names no replica after 30 s while later ones are saved.

**Cause.** Over 100 slow searches pass for overload, whatever slows them. A pending post is synced after the wait of 2 s. A search does not stop verifying at its deadline. The last was not traced, and it is not known to have the cause of the one case that was seen on real processes.

**Fix.** A search that would be refused is run with no time at all if the peer has received nothing for a second, or has no whole standing. That names the missing shards and asks nobody.
A search checks no further signature once it is over. `TestACutOffPeerFlagsSearchesHoweverManyAreUnderWay` and `TestNoSignatureIsCheckedOnceASearchIsOver` show those.

**A failed attempt.** The time since a lookup was last answered is no sign of a cut: a member of a small network makes no lookups.

**What no fix can reach.** A process that gets no processor time cannot answer, and one signature that has begun must end. `pending` says that the post is on disk, so that reply waits for a sync however slow.
Syncing before the 2 s are over would put writes that are then refused into backups. A client on the small side of a cut has no standing to go by, and can still refuse over 100 slow searches.

**Expected to fail.** `TestKnownBugASlowDiskDelaysTheReplyToAPublish`, `TestKnownBugAStarvedMachineAnswersAfterTwoSeconds` and `TestKnownBugOnAStarvedMachineAPostReachesNoReplicaWhileLaterOnesAreSaved`.

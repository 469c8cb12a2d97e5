# Replies come late or not at all under strain

Still open. **Found by** the project's own documents and an earlier model-run check.

**How it shows.** A peer that is cut off refuses 705 of 1,000 searches at 200 a second. A sync of 1 s makes a publish reply after 3 s. With 300 ms for each signature, an answer takes 6 s. Where all peers freeze for most of the time, a post names no replica after 30 s while later ones are saved.

**Cause.** Over 100 slow searches pass for overload, whatever slows them. A pending post is synced after the wait of 2 s. A search does not stop verifying at its deadline. The last was not traced, and it is not known to have the cause of the one case that was seen on real processes.

**Fix.** None was tried.

**Expected to fail.** `TestKnownBugACutOffPeerRefusesSearchesInPlaceOfFlaggingThem`, `TestKnownBugASlowDiskDelaysTheReplyToAPublish`, `TestKnownBugAStarvedMachineAnswersAfterTwoSeconds` and `TestKnownBugOnAStarvedMachineAPostReachesNoReplicaWhileLaterOnesAreSaved`.

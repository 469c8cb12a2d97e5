# Replies come late or not at all under strain

Fixed in part. **Found by** the project's own documents and an earlier model-run check.

**How it shows.** A peer that is cut off refuses 705 of 1,000 searches at 200 a second. A sync of 1 s makes a publish reply after 3 s. With 300 ms for each signature, an answer takes 6 s. Where all peers freeze for most of the time, a post names no replica after 30 s while later ones are saved.

**Cause.** Over 100 slow searches pass for overload, whatever slows them. A pending post is synced after the wait of 2 s. A search does not stop verifying at its deadline. The post that waits has had bad luck: each of its rounds fell on a freeze of the writer or of three replicas, and each retry needs two good rounds in a row. The one case that was seen on real processes left no trace.
It may have been a retry that waited [behind others](backlog-drains-four-at-a-time.md), which is fixed.

**Fix.** A search that would be refused is run with no time at all if the peer has received nothing for a second, or has no whole standing. That names the missing shards and asks nobody.
A search checks no further signature once it is over. `TestACutOffPeerFlagsSearchesHoweverManyAreUnderWay` and `TestNoSignatureIsCheckedOnceASearchIsOver` show those.

A post or profile that is undecided after half of its wait is put in the outbox then, so a sync of up to 1 s costs the reply nothing (`TestASlowDiskDoesNotDelayTheReplyToAPublish`). From then on it is never refused.
So one that is over the rate only across devices, and takes over 1 s to learn it, waits for its allowance. A delete keeps the whole wait, to learn that there is no such post.

**A failed attempt.** The time since a lookup was last answered is no sign of a cut: a member of a small network makes no lookups.

**Two more, for the post that waits.** In runs of 270 posts, the longest wait until a replica was named was 25 to 54 s as it is, 29 to 71 s if a retry skips its author's shard,
and 26 to 38 s if it also does not pause. The median stayed at 4 or 5 s. Neither was kept: the first could miss a delete, and the second asks a dead range without rest.

**What no fix can reach.** A process that gets no processor time cannot answer, and one signature that has begun must end. `pending` says that the post is on disk, so that reply waits for a sync however slow.
A client on the small side of a cut has no standing to go by, and can still refuse over 100 slow searches.

**Expected to fail.** `TestKnownBugAStarvedMachineAnswersAfterTwoSeconds` and `TestKnownBugOnAStarvedMachineAPostReachesNoReplicaWhileLaterOnesAreSaved`.

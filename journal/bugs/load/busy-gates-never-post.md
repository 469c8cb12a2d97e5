# A member that was a busy gate never saved its own posts

**Found by** the audit of a storm on 400,000 peers (db95373f, seed 9731).

**How it showed.** 276 writes were pending 57 s after the traffic. The first reply to 176 of them had said `author: turn`: the post was admitted, and its first round had not begun. Their shards were healthy, and some had no acknowledgement after 110 s.
On 100,000 peers the same reply had a p95 of 35 s, and all were saved.

**Finding it.** The run kept no logs of its peers, so we went by what the writers had in common.

- Every one that the trace named was a member, on an ordinary link. Half had stalled or slept, as half of all peers had.
- The pace was not the cause. A post that waits for the pace says `gate: turn`, and there were only 38 of those.
- It outlasted the traffic, which only the flooders do.
- 967 posts gave that reply, or about 0.55% of those by members. The 256 gates have 1,280 replicas, which are 0.64% of the members.

**Cause.** The flooders ask for checked admissions for their new identities, about 200 a second at each gate's replica, and that rate grows with the network. A replica shows each such claim to its four fellows.
Those calls came out of Posting. A call takes its turn there whenever the share is out of debt, but a round of the peer's own begins only when no call waits. So single calls such as the admission got through, and no round ever began.

**Fix.** What a replica asks its fellows on a writer's word has a share of its own, Checking, with the terms that it had in Posting. That is the showing of a claim, the fetch of a tombstone's post, and the passing on of a request for a loan.

**Test.** In `TestAGateThatIsFloodedWithClaimsSavesItsOwnPosts` the post still said `author: turn` after 10 s, on four seeds of four. It is now saved in 0.4 s. That the storm's writers were gates is an inference, from that and the counts above.

**Wrong guesses.** Each of the nine other floods, and three at once, left their victim's post at 0.5 s. We also suspected the drain of a hot home, and a link that had been measured too low. The latter is common for a moment, but passes with use.

**Rejected.** Paying for the checks out of Storing, as for other calls that serve a write. A peer's own calls may use a share's whole overdraft, so they would [mute the replica](unknown-signers-mute-a-replica.md).

**Cost.** While a gate has both to send, its other shares give up one more weight of 12. On a thin link Checking shrinks like the shares for readers, or polls would wait.

**What is left.** The flood still fills the gates' upload, so 3,196 posts of that run waited for their gate, for 13 s at the median.

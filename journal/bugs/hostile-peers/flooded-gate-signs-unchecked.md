# Two members of a flooded gate lifted the rate

**Fixed. Found by** reading, while [a gate's checks](../load/busy-gates-never-post.md) were given a share of their own. It was as old as checked admissions.

**How it showed.** Two of a gate's five replicas are hostile. Three accomplices send each honest one 200 checked claims a second. A modified client then claims each slot for three posts, one at each honest replica.
At a rate of 4, it got 12, 10, 12 and 8 posts in, on four seeds. Without the flood it gets 4.

**Cause.** A replica signs a checked claim unless a fellow shows a rival within 400 ms, since two fellows may have crashed. A flood made honest fellows silent in two ways:

- The calls waited for upload for that long, and one that had never left counted as silence.
- A fellow answered them from the share of the flood's own claims, and ignored its heaviest senders first. Among many flooders, those are its fellows.

A fellow without a lease also kept its rival to itself.

**The first attempt** refused a claim if any call had not left. It held the rate, and was not kept: a writer that has once had only three signatures asks for checked ones from then on, so it would have been refused for as long as the flood lasted.

**Fix** (`write_checks.go`).

| Change | Why |
|---|---|
| A check's calls leave at once, or the replica gives a plain signature | Silence is then the fellow's. A call that left just in time proved nothing. |
| A checked ruling carries the plain signature too | A writer whose gate has four replicas needs no check at all. |
| Showing has its own method, answered from the handlers and shares of polls, with or without a lease | A flood of claims cannot use those up. |
| A replica that is short checks only claims that it has seen before, and remembers the last 1,024 that passed | A writer with only three replicas asks again, and can gather its checks one at a time. |

A replica that a [precedent](../../../docs/design/serving.md#precedents) compels must sign, so its calls still wait their turn. It withholds that grant until the claim has ripened, by when repair should have brought any rival. We did not flood that path.

**Cost.** One more signature of 64 bytes in a checked ruling. For the waits, 100 senders flooded a gate among 16 members with 200 new claims a second, and an honest author made ten posts. These are the ranges of the medians on four seeds, in whole seconds:

| Silent replicas | The flood asks | Admitted, before | after | Saved, before | after |
|--:|---|--:|--:|--:|--:|
| 0 | all at once | 3 | 3 | 14 to 15 | 11 to 12 |
| 0 | three in turn, as in the lab's storms | 3 | 2 to 3 | 10 to 19 | 2 to 16 |
| 2 | all at once | 3 to 8 | 5 to 14 | 14 to 31 | 21 to 24 |
| 2 | three in turn | 3 to 11 | 3 to 10 | 14 to 23 | 20 to 29 |

Every post was saved, the slowest in 42 s before and 34 s after. Most of the wait is at its shards, which in so small a network have the gate's replicas. We have not run a large storm with the fix.

With only three flooders, a post whose shards had the flooded replicas took about 24 s, where it had mostly taken 3 to 12. Slow checks had throttled them by accident: a flood of plain claims took as long before the fix.
After measuring that, we let new claims go unchecked while the share for admissions is short too, and did not measure it again.

Without a flood we saw no cost. On five processes of which two were killed, 300 posts were saved in 19 s before and after, and so were 30 at 100 kbit/s in 19 to 20 s (two runs each).

At 8 kbit/s a replica could then [never pay for a check](../load/slow-replica-never-checks-a-claim.md), which is fixed.

**A wrong turn.** One comparison gave 1 s before and 10 to 28 s after. Its flooders gave up after a second, so the old gate's first replica kept them from the others. With the lab's own patience the gap was gone.

**Tests.** `TestTwoMembersOfAFloodedGateDoNotLiftTheRate` has five floods, of which four failed before. `TestAFloodedGateWithTwoSilentReplicasAdmitsAPost` holds the price.

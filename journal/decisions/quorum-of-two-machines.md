# A quorum spans two machines, if its set does

**Problem.** On a private network a place follows from the key alone, so three peers on one machine could be all that had a post which was called saved.
In a set of three such peers and two others, that was so for one post of ten with no fault at all, and for the next while the two were offline.

**Decision.** A writer counts a write as saved only if its acknowledgements come from two IP addresses, or the whole set has one. All of loopback is one address.
Public networks take one member from each subnet, so nothing changes there.

| Rejected | Why |
|---|---|
| [At most two members on a machine](../replaced/three-peers-on-one-machine.md) | A trial on one LAN address saves nothing without a new flag. |
| Counting an address once | Three machines behind one router, and two elsewhere, would need both of the two. And no trial would save. |
| A hash of the boot id | It would see through several addresses of one machine. But the writer must also know the machines of replicas that are silent, so routes and tables would have to carry it. |
| Sets that skip a machine's third member | It would also spread sets that have five on one machine. But who is a replica would then depend on addresses, which change, in the rules that everything else rests on. |

**Cost.** If three replicas share an address and both others are silent, a write waits until those are evicted. Otherwise it waits for a fourth acknowledgement in one such write of ten.

**Left.** Once they are evicted the set is one machine's, and saves. So does a set whose five replicas share a machine from the start: that looks like a trial. Any one replica's word that the set is on one machine is taken, or a liar could hold writes up.

**Tests.** `TestThreePeersOnOneMachineAreNotAllThatSaveAPost`, `TestANetworkOnOnePrivateAddressSaves`.

## Looked at again

Sets that are all on one machine, in a network of several, are still open. These ideas were first rejected by reasoning.

| Idea | Why not |
|---|---|
| Demand a copy on another machine whenever the table has one | Only replicas acknowledge. A lone other member among eleven is a replica of five ranges, so a post with a term in any of the other six would stay pending for good. |
| Newcomers draw keys that break up a machine's runs | It needs no new rule, but one other member cannot be in more than five sets, wherever it lands. |
| Take more than one replica's word that a set is on one machine | The writer asks that only when all who acknowledge share a machine, so they have one operator. |

So a fix must change who is a replica, or keep a machine's further peers from storing. Both are rejected above, and the first is the one to try.

**Built and not kept.** A writer called nothing saved whose set is on one machine, if its own table has a member on another. That ended the expected failure, by saving nothing:
with ten peers on one machine and one on another, none of 40 posts of one or five words was saved in five minutes, on each of four seeds. By reasoning, one shard of the author's on that machine is enough to stop them all.

# Routers that restarted with new addresses left a network down

**Found by** an independent, model-run test of links. The project's own tests had found the same end for twelve sleepers, in about one morning of twenty.

**How it showed.** The routers of three of five members restarted in new subnets. Two minutes later strangers reached every member, but all said `cut_off` for good.
In virtual time two movers of five did the same, and four of nine left a split that nothing ended.

**Causes.**

1. A mover with no open port resigned. When it passed the test again it was no member, so it took its new place at once, and lost its baseline.
2. The rule for starting again applied only if some peer had no baseline at all, or all borrowed. Peers that all had baselines, and no level by any of them, waited for ever.
3. A search called movers at their old addresses. Where those calls were forwarded it succeeded, and the searcher then adopted seats that nobody had. It never searched again.
4. Voters still missed a mover at its old seat, so it took itself for evicted. The votes of such peers make nobody whole under 75%, so seating two of them cost three of five their level.
5. With their mappings renewed at once, movers stayed members and took turns. But behind NATs that change ports, they were told of each other at ports that were open only to the teller. So they never met, and no turn came.
6. The first to move followed only members of its new table, which one that still waited at a dead address could not enter. Beside a death, that left no quorum in 2 of 60 runs.

**Fix.** One rule, in `standing/revive.go`, replaces the three triggers: once everybody whom anybody knows has answered for 21 s that it is stuck, each gives up its baseline. So does one whose adopted baseline gives no level.
An answer says where its peer is now, and passes on where others have searched from. A peer with a baseline no longer waits for fellows from its start that it has since dropped.
A mover names its own port, and that is what others pass on. It also follows the members of its last baseline. A revived peer keeps the members that it had lost, since a roll call needs them. A mover counts as a newcomer at its new place. A peer that is cut off though all answer borrows from a single whole voter, who would otherwise only block the revival.

**What failed.**

- Letting a resigned mover take its turn like a member was the first idea, and was not built. Its old seat is missing, so with a majority of those nobody is whole, and no turn ever comes.
- The first form began its 21 s anew whenever a peer gave up between the two passes of a search. Five peers then took 100 s.
- Sharing the transport's forwardings did not do: behind a NAT that changes ports, those lead nowhere for anyone else.
- With only the cut off counted as stuck, four movers of nine stayed split. Counting a split peer only if it lists a mover still left one morning of 322 with one sleeper split and eleven cut off. Now none of 3,000 is.
- The first test on real routers left their old addresses routed for some seconds. Their NATs then kept rewriting some packets to the old address, which cut pairs of homes off for good. We took that for a fault of the turns until we had read their tables.

**Cost.** A revival is a break, and stops the writes of a split network for some seconds. A member that fails just then keeps the network down until it is back or retired.
In ten runs of each of eight cases, all answers were whole 10 to 68 s after the movers were reachable.

**What is left.** Three mornings of 3,000 took 107 to 121 s from the last waking, until [one lender would do](../searches/everybody-answers-and-nobody-saves.md).
`orphaned`, `tableIsEveryone`, `leftBehind` and `isLatest` stay. Each gives a level while some members are silent, which this rule never does.

On real routers, two movers of three stayed down in 6 of 16 networks while the provider's stale ARP entries still delivered to the old addresses. With those entries flushed, 16 of 16 were whole within 36 s.
A packet to an old address leaves an entry in the NAT, which then gives everything for that partner the old source. The peers' own calls keep the entry alive, and both send their replies to dead addresses.
Replying to a forwarded address would not help, since no forwarding can be proven. Not tried: two minutes of silence, or a new port.

**Tests.** `TestMoversBehindNATsThatChangePortsFindEachOther`, `TestADeathWhileThreeOfFiveChangeSubnetsLeavesNoFlag`, `TestANetworkComesBackAfterRoutersRestartWithNewAddresses`, `TestSleepersThatWakeInAnyOrderBecomeOneNetwork`, `TestWhatASearchCallsFor`, `TestARevivalForgetsNoAbsentee` and `model/revive.pml`.

## A vague round counted as a NAT

`TestANetworkComesBackAfterRoutersRestartWithNewAddresses` failed on two or three seeds in 100, and we had blamed the rest of idle clients. But a peer with under eight contacts never rests.
In the one failure that we traced, a mover's first round after its port had opened was vague: only familiar peers knocked. It doubled its pause to 128 s, as if a stranger had been blocked.
Now a first vague finding is followed within 16 s under any verdict, as it already was for a reachable peer. Sixty seeds pass, which is too few to show that this was the only cause.

## Routers that keep their old addresses

**Open.** A model of the stale entries now shows it in virtual time: what each mover sends to the other has its old source, until it has sent nothing for two minutes.
On eight seeds of eight a post was still pending after ten minutes (`TestKnownBugTwoRoutersThatKeepTheirOldAddressesStayApart`).

Each mover does get the other's calls, and calls it at the right address. So we tried answering there.

| Attempt | Result on four seeds |
|---|---|
| A repeated request counts as coming from the address at which this peer is calling its key in vain. The patch was told which addresses were the new ones. | Saved |
| The same without being told: the repeats of an answered request that has no valid token are answered at the two addresses in turn | Still pending. We did not trace why. |

The first shows that the path is there, and is no fix. An ordinary mover looks the same, with the addresses the other way round, and would be answered at the dead one.
Either form also lets a key have its answers sent to another address than its packets' source. Neither was kept. A new port would get a new entry, but every forwarded port is for the old one. That was not built.

## Writes wait for the turns

**Open.** Three of five members that move at once take their new places one by one, and a post waits 25 s or more meanwhile (`TestKnownBugWritesWaitWhileMostMembersTakeNewPlaces`).
A mover that still holds its copies might skip its turn. That has not been tried.

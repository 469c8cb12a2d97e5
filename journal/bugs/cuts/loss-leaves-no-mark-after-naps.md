# A loss left no mark if its range had re-formed since

**Found by** a tester, by reading how a doubt is dated.

**How it showed.** Among 20 members, three replicas died with saved posts. A minute later six neighbours slept for 45 s. After `accept-loss`, answers lacked the posts, were whole and named no gap, in 4 runs of 5.
The end of the day takes the same path, so a range with a few naps would have lost its mark with no operator's word.

**Cause.** `SureAt` is when the range was last whole, and a roll call names only those who have left since. A new replica that re-formed the set took its fellows' `SureAt`, and then read it back through `RollSince`, which is 0 for a peer that has no doubt yet.
So the date became the present, and spread, since a renewal takes the latest. At the last roll call nobody named the dead, so their set passed for an invented one.

The date could rise in three more ways:

- Stand-ins have no past, so `RollSince` was 0 for them too. Each new debt dated them anew, and their mark could then miss none of the dead.
- A peer that had taken over a stand-in's doubt had no `SureAt`, and derived it from the doubt's end, which each new debt moves.
- One fellow with a later date, true or not, moved everybody's.

**Fix.** `History.backdate` follows every step that leaves a peer in doubt. While one of its debts stands, a peer keeps its own date. It takes an earlier one from three fellows that share a debt, or from any if it has no past.

**Rejected.** The earliest date on offer. One liar could then date a doubt to 1970. No member would count as constant, the roll call could never end, and an invented set would leave a mark.
Counting the members of owed sets whatever their dates has the same flaw, with a set of members that left long ago.

**Cost.** A roll call after naps accounts for everybody who has left since the loss, so it may need more returns to end the doubt. A mark that was dropped before this fix cannot be made again.

**Tests.** `TestALossIsMarkedThoughItsRangeHasReformedSince` and `TestADebtKeepsTheDateAtWhichItsRangeWasLastWhole`. In the first, only one of four choices of sleepers showed the fault: some debtor must stay awake, and a peer with no doubt must become a replica.

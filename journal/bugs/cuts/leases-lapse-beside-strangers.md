# A re-formed set had a lease for 7 s in every 47

**Found by** `TestASideThatRetiredTheRestBringsItsProfilesAndNoDeletedPost`, which failed on one seed of [another change](all-holders-lost-stop-a-range.md). Four members of twenty had retired the rest, and a post stayed pending.

**How we found the cause.** Any print in the program drew another schedule, and the test then passed: it writes to only a few ranges. So we asked all over the ring who would acknowledge a write, and printed the sets.
In 12 seeds of 16, 4 to 17% of the ring had under three, and the replicas there said "lease of 13 s ago, stuck for 10 s". Those runs had the other change.

**Cause.** The four had passed through different sets as they dropped the retired. Two listed members whom the other two had in no set. A peer leaves such reports out, since two liars can have invented those members.
Without them it has no quorum, so it waits 40 s, and then takes their senders for newcomers and renews. That renewal ends its being stuck, and so the wait begins again. Among five, the same takes one silent replica.

**Fix.** A peer remembers that it has waited, for as long as it names that set. From then on those reports count as newcomers' at once. It takes on nothing that it did not before.

| Tried | Result |
|---|---|
| No wait at all for such reports | It is shorter, but fails `TestASetThatOnePeerListsIsOwedOnlyIfNothingElseWillDo`. The wait gives a third lister time to bear a true set out, so we kept it. |

**Cost.** None. The first lease still takes 40 s.

**Tests.** `TestOnlyTheFirstLeaseWaitsForThoseWhoListStrangers`, and `TestFourThatRetireTheRestSaveAllOverTheRing`, which passed 12 seeds of 12.

# Borrowers that reached one lender saved beside the rest

Fixed where tables hold the whole ring. **Found by** a tester, who was trying to break [guests](visitor-cuts-off-a-split-majority.md). The sixth release has it too, and guests made it easier to reach.

**How it showed.** Three neighbours of ten restart after 70 s. They reach each other and one other member, and the other seven reach each other. After a minute both groups saved posts for the three's range.
Once the gap's date had passed, full pages on both sides lacked the other's posts with no flag. The guests of a split side did the same, if they came to reach only one host.

**Cause.** A borrower went only by those who answered. One whole lender made it whole, though the members on whom that level rested could not hear it. Those ousted the borrowers over that lender's dissent, and the borrowers outvoted it likewise.

**Fix.** There are two rules.

- A borrower gets no level if as many of its lenders' baseline are out of reach as answer, and those can have a level. Out of reach are the silent that its own table has, or that most lenders still have.
  It may never have met some. So once it has borrowed for 18 s, it also counts those by whom its table is smaller than theirs. A vote has that size as one more field.
- It ousts or drops a member only if three in four of its lenders agree.

| Tried on the states | Result |
|---|---|
| Only the silent, and only if they outnumber those that answer | It cured the tester's cases. But guests that reached two or three of four hosts never met the members that returned beyond them, and went on. |
| The level that the answers would give a member, from the lender's numbers of seated and entering | It cured those too, but cut off newcomers at a founding, whose tables lag behind their founder's. Eleven random stories and two other tests failed. Hence the 18 s. |

**Cost.** Borrowers that reach half of the live members or fewer save nothing, and flag their answers. A newcomer whose seed has just been cut off gets no first loan from it.

**Left.** From 435 members on, tables may hold part of the ring, and votes carry no sizes there. A re-formed set then needs fences, but we have not shown that borrowers with most of a range's voters cannot keep a lease beside it.

**Tests.** `TestSleepersThatReachOneLenderDoNotGoOnBesideTheRest`, `TestGuestsThatReachFewHostsDoNotGoOnBesideTheRest`, whose four cases failed before, and `model/loans.pml`.

## A refusal passed for a lost founder

**Found by** the tester of that fix. Seven to twelve newcomers reached only one member of three. They saved on their own, and the other two answered whole without those posts. The earlier code did so too.

**Cause.** Newcomers to a young network go on alone if nobody is left to lend. A refused loan had the same value as no lender.

**Fix.** A newcomer is no orphan while most of a lender's baseline is out of its reach. `TestNewcomersThatReachOneOfThreeAreNoOrphans` failed before. The model of loans has no orphans, and was not changed.

**Tried first.** That no refused newcomer is an orphan. Two tests of young networks then failed on every seed. Where one of three or two of five die before the others have enrolled, the rest are refused a loan too, since they do not count each other as reached. They go on only as orphans.

**A lead.** The rule counts members that are themselves cut off as reached. Three sleepers that reached two of seven lenders, and two such members, once got a loan. They saved nothing, probably because of the second rule. The model lacks that case.

# A holder took an author's loans and delivered nothing

**Found by** the project's own documents.

**How it showed.** A holder of an author's shard asked for every lapsed slot as each period ended. The honest holders got none, so old posts never gained their late terms. Whoever held records that were to be restored could do the same to those.

**Cause.** A gate gave a slot away on the borrower's word that it would deliver. Its replicas also chose one by one, so a borrower that asked them for different records left none with four signatures.

**Fix.** Each slot has a lender among the gate's replicas, in turn. The others sign only for the record that the lender has chosen. After 5 s the lender looks whether the record's terms have it, and otherwise delivers it itself.
Whoever wins a slot, a lacking record is thus saved. No message changes: the others ask the lender as a borrower does.

| Not taken | Why |
|---|---|
| A share of the slots for each borrower | A lone restorer would be slower, and a few places would still take all. |
| Refuse a borrower that has defaulted | Honest borrowers that race also deliver nothing, and places are cheap. |
| The borrower shows the lender's signature | Borrowers of the fourth release would get no loans. |

**Cost.** A loan takes a round trip and four calls more, and the lender offers the record to each of its terms once. A replica that is silent or hostile wastes its fifth of the slots, and the record tries again in the next period.
A lender of the fourth release refuses its fellows the loans for late terms, unless they are at the author's shard too, and delivers nothing.

**Left.** A borrower that has kept posts which a purge holds back can still waste slots on those, since the gate does not read cutoffs. This was read in the code, and not run.

**Test.** `TestAHolderThatDeliversNothingWastesNoLoan` has as many slots as posts, and finds all posts. Before, it found none.
The expected failure that it replaces wanted a slot left for a second holder, which `TestAGateLendsOnlyUnusedSlotsAndOnlyToPostsThatStand` forbids.

# After a third was lost, many ranges were never fenced

Mostly fixed. **Found by** [the fences' own stories](../../decisions/fences.md#two-wrong-answers-that-we-would-not-buy).

**Cause.** A member fenced nobody unless it kept 66% of its baseline. A third lost leaves a table of 512 with 67 ± 2%, so about 37% of the ring fell short (computed), and most posts need some range there.
The 66% assumed that the 12% by which two baselines differ are all on the fencer's side. That is so only if the cut follows places, and a member can see where its losses lie.

**Fix.** It needs 62% of every run of 88% of its baseline, and of the whole. Against a cut along the ring that is the same count as before, and one vote more. Against a loss at random, about 3% of the ring falls short (computed).

**Cost.** Where two baselines are the same, a fence bears 19% who vote on both sides, and bore 23%. The promises assume under 12%.

**Not taken.** Fencing later, once sleepers have returned and made up the share. They may return from the other side, which has been whole meanwhile and has dropped this one.

**Left.** In a story with 36% lost and tables of 120, 6 of 17 ranges stay unfenced. In the storm the sleepers add about 3% to any loss. No run of whole peers has had a third lost with this rule.

**Tests.** `TestThoseAtATablesEndMakeNoFence`, and the model's `ANY_RUN`.

# Three holders could end a mark of loss

**Found by** a review of the documented limits.

**How it showed.** By reading, and in the model with three liars. A holder took "found" from any three fellows. Three hostile holders cannot hide a post from a reader, who needs four pages, but they could end its mark at all the others.

**Cause.** One count served for setting, accepting and ending a mark.

**Fix.** An end takes four, or all the others in a smaller set. So does dropping a member from those that a mark misses. Otherwise three could send a later mark that misses only themselves, and each honest holder would then find it.

**Cost.** If a returner leaves again when exactly three holders have copied it, the others keep the mark. A holder that has missed some returns asks those members again.
Three hostile holders can still give a range a mark (`TestKnownBugThreeHoldersMarkARangeThatHasLostNothing`), and accept one.

**Tests.** `TestThreeHoldersCannotChangeWhomALossMisses`, `TestTwoLiarsNeitherSetNorEndALoss`, and `FOUR_END_A_MARK` in `model/loss.pml`.

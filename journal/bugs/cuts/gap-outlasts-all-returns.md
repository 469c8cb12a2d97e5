# A gap stood after all the lost had returned

**Found by** a tester of [upgrades under a loss](../searches/accepted-loss-ends-migration.md), in 4 runs of 17 on processes. Five neighbours were retired and accepted as lost, and then returned.

**How it showed.** Some ranges named their gap for good. We saw it in 2 runs of 11, and printed every holder's mark. The returners had one that missed nobody, which no return can end. It needs no upgrade, by the cause.

**Cause.** A holder takes a mark from three others, and with it the list of the missing only if three have the very same. But holders take the returners off their lists one by one, just while those learn of the mark.
The returners are then most of the holders, so the four that it takes to spread a find are never there.

**Fix.** Where no three lists agree, a holder awaits all whom any of them does, with the least to spare. That is found only when each of the marks would be, so a liar gains nothing. If any mark has no list, it still takes none.

**Result.** In ten runs on processes every gap ended within 19 s. Each of the ten had holders that met different lists.

**A test that showed nothing.** The same story in virtual time passed all 28 runs without the fix, with the five starting together or a second apart. We did not keep it.

**Left.** A mark that has already lost its list stays, since it cannot be told from one that no return can end.

**Test.** `TestALossThatIsTakenFromDifferentListsCanBeFound`.

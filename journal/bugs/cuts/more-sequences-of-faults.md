# Rare sequences of faults flag a range for a day, or keep a network down

**Open.** **Found by** reading the rules of standings, and by what earlier fixes left. [The design](../../../docs/design/cuts.md#limits) lists each sequence.

**Cause.** In each, the survivors cannot rule out that the missing go on as another side. They flag or wait until those return or are retired, which keeps answers right.

**Tried.** [Fewer flags in a split](a-split-flags-every-range.md) gave wrong answers. The rest were not taken up one by one.

**Tests.** `TestKnownBugCrashesJustAfterSleepersReturnCutOffThreeOfFive` shows one. Most have none.

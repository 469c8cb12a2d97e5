# An expected failure that takes luck could not see its bug get commoner

Partly fixed. **Found by** a review of the tests.

**Cause.** `knownbug.InOneOf` stops at the first try that shows the bug, and has no bound of its own. Most cases bound the harm of one try. None bounded how often it comes, so a bug of one try in twenty could become the rule unseen.

**Not done.** A pinned seed would fail by luck, since every change of the product reshuffles what a seed does. To run all tries and bound their share would take CI minutes for each test.

**Fix.** `knownbug.Seldom` goes on while the first tries show the bug, and fails at 14 in a row. At one try in three, that costs a sixth of a try more, and fails by luck in one run of five million.
The six tests with 25 tries or more were run with `go test -count`:

| Test | Runs | Tries that they took | Now |
|---|--:|--:|---|
| `…ReplacingMachinesQuicklyFlagsEveryAnswer` | 8 | 27 | `Seldom` |
| `…WithNoBudgetOneReplicaSendsNextToNoneOfALargeShard` | 8 | 30 | `Seldom` |
| `…OnAStarvedMachineAPostReachesNoReplicaWhileLaterOnesAreSaved` | 10 | 57 | `Seldom` |
| `…TheLastOfManyJoinsAfterEightSeconds` | 6 | 79 | `Seldom` |
| `…MovesJustBeforeACrashFlagASlowRestart` | 10 | 10 | as it was |
| `…SearchesForPeopleByOneLetterAreFlagged` | 10 | 10 | as it was |

The last two showed their bugs in every try, though they were given 25 and 40. They have not got commoner since the sixth release: at 90233631 both also showed in their first try, on ten seeds of ten.
The second had 4 to 7 of 130 searches flagged there, and has 3 to 6 now.

**Left.** The tests with up to 15 tries were given so few because their bugs show in most, so there is little to bound. A bug that goes from one try in five to one in two still passes.

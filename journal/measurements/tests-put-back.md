# Tests that were eased, and put back

**Found by** a model-run comparison of every test before and after each commit. These had been changed or deleted after they failed.

| Test | What had been done | Now |
|---|---|---|
| `TestTwoHoldersThatWithholdTipsDelayNothing` | Its links lost no packets. | They do again, and the product is fixed. It passes 100 seeds of 100. |
| `TestReplicasThatServeOnlyTheirNeighboursLeaveNoPostPending` | Deleted with the early appeal. | Back. It asked that publishing itself return `saved`, and now allows 15 s. Twelve seeds took 10.1 to 11.1 s. |
| `TestABurstOfPostsOnAPoorLinkIsSaved` | 3 minutes became 4, and 90 s became 120. | The old times. Twelve seeds pass. |
| `TestPhonesAreJudgedByTheirLinks` | It did not check the promises. | It does. Two seeds pass. |
| `TestASplitOfWideTablesHeals` | A minute became 105 s. | A minute. Twelve runs took 22 to 59.4 s. |
| `TestAMemberThatCannotBeSparedStopsFloodingItsThinLink` | Judged after a minute, not 10 s. | The old form still fails: `TestKnownBugAMemberStillFloodsItsThinLinkAfterTenSeconds`. |
| `TestEveryReplicaSendsPartOfALargeShardWithNoBudget` | Its assertion became an expected failure, under the name of a passing test. | It still fails: `TestKnownBugWithNoBudgetOneReplicaSendsNextToNoneOfALargeShard`. |

## A lost tip

A tip was one packet, sent once. With two of three holders withholding theirs, its loss left a stream without news for up to 24 s, in about one run of fifty.
Each tip is now sent again after half a second. That doubles the bytes of tips, of which a watch draws at most eight in 24 s.
`TestTheLossOfEachTipsFirstCopyDelaysNothing` failed on three seeds of three before.

Having the watcher acknowledge tips was rejected on paper. Strangers' answers would then count in a holder's picture of its own link.

## Not fixed

- **Wide tables.** A member that a hint removed just before a heal is kept out for 45 s, and must then spread. So the minute has little slack, and an earlier run took longer. Some seeds will fail.
- **The thin member.** A round of measuring takes 3 to 7 s and at most halves the budget, so that a few liars get nowhere. From 800 kbit/s to 51 is four rounds. Between 10 and 20 s its link drops 213 to 463 datagrams, against a limit of 100.
- **The even copy.** With no budget, a copy can be over before every replica has had a turn. It is whole. No fix was tried.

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

## A second comparison

The same comparison at 90233631 named these. Seeds are those of `scripts/replay-tests`, from 1 on.

| Test | What had been done | Now | Seeds that pass |
|---|---|---|--:|
| Of a refounded network, and of copies on one machine | Tests of half a cure replaced the expected failures. | Those are back (e178cb0b). | 10 of 10 each |
| Of a purge that is `saved` too early | There was none. | Fixed, with two tests (6023500f). | 10 of 10 each |
| Of a gateway that forgets profiles | A test of half a cure replaced the expected failure. | Mostly fixed (98e50581). `…AGatewayGoesBackOnAForgottenRenameThatIsPending` shows one part that is left. The other, under a lost or accepted gap, has no test. | 10 of 10, and 20 of 20 |
| `TestAPackKeepsItsKeysWhileItsEntriesAreHeld` | All held entries might go out unconfirmed. | Only stored ones may (965ebc57). | 10 of 10 |
| Two of liars among many lanes, and one of edits in children | Dropped. | Back (03d4bba5). | 10 of 10 each |
| Of a writer in a cut | It was given a member of its side. | `…AClientThatKnowsNobodyOnItsSideSavesNothing` shows why (e178cb0b). | 10 of 10 |
| `TestSuggestionsDoNotSwampANewTag` | It allowed 15% of flags, and stuck writes. | It compares with a run without suggestions, and allows no stuck write. | 20 of 20 |
| `TestNewcomersToAnUpgradedNetworkDenyNoPostWhoseCardIsOwed` | Its newcomers, which are planted, were cut from 19 to 7. | A twin has twelve real joins. | 20 of 20 each |
| `TestAFeedIsCheaperAgainAndStaysWholeWhenItsReplicasChange` | It got back a limit that had failed on up to half of the seeds. | Unchanged, since the limit now holds. | 10 of 10 |

### Suggestions

The test is there for the rule that a hot query gets no suggestions. With that rule taken out, the old limit of 66 flags was never near.

| | Flagged, of about 443 | More than without suggestions | Bytes of a search, against without |
|---|--:|--:|--:|
| With the rule, 20 seeds | 1 to 13 | -7 to 8 | 0.96 to 1.15 |
| Without it, 6 seeds | 4 to 25 | 3 to 21 | 1.25 to 1.32 |
| The new limit | 44 | 17 | 1.22 |

The first plan was to compare flags alone. They overlap, and a limit of 13 more caught one seed of those six. The bytes part all of them. The second run doubles the test's time.

### Real joins

Twelve peers with empty stores join one by one ahead of a card's holders, while every member refuses the card. A reader asks for the post twice a second, and no whole answer denies it.
With `joinMigration` taken out, this test and the planted one each fail on three seeds of three.

At first the card came all the same, so the test now checks that it is still owed at the end. Where only seven holders refuse it, as in the older tests, it comes about 20 s after the start, which is about when those stop asking.
Refusing writes and summonses on every member held it back for a minute. Refusing offers, appeals and trials too holds it to the end. Which of the three had brought it was not traced.

### A feed's second read

On 30 seeds the second read sent 63 to 76% of the first one's bytes, against a limit of 80%. The first always made 83 lookups. Counting their bytes in place of that limit would thus only loosen a test that passes.

### Pinning the seeds of expected failures

There are 26 calls of `InOneOf`, and 127 of `Always`. Sixteen allow up to 8 tries, four 10 to 15, and six 25 to 300. None was pinned.

A replayed test follows from the seed, its name and the program. So each try is already pinned for one commit, and the next change to the peer draws it anew. A pinned try that shows its bug with chance p fails CI on 1 - p of such commits.
[Earlier rates](../decisions/known-bugs-that-can-fail.md#rates) were 7 to 89%, so with 26 pins next to every commit would fail.

| Way | What it takes |
|---|---|
| Keep a file of the tries that show each bug | A search after every change to the peer. That is `InOneOf` with a commit added, and it sees a bug grow no better. |
| Stage the cause, and use `Always` | A trace of each bug, and then chosen places and held messages in place of chance. Only this survives a change. The six with 25 tries or more need it most. |
| Run all tries, and bound the share that show it | This sees a bug grow more frequent. Telling 25% from 50% with one false alarm in 1,000 takes about 80 tries, so it suits a nightly run. |

`…ACrowdWithLanesIsFlaggedAmongStallsAndNaps` is near its edge. Its workload flagged over 1% in 19 of 30 runs here, so its ten tries will do for now. Any further gain there can make it fail by chance.

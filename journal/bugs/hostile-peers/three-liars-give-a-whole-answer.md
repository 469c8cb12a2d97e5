# Three liars gave a whole answer

This replaces what [three hostile replicas](three-hostile-replicas.md) says about pages.

**Found by** the project's own documents and its large storms.

**How it showed.** Three hostile replicas beside late honest ones hid posts or showed deleted ones, with no flag. So did three contacts. Three holders and a relay showed a hot query's deleted posts at any time.

**Cause.** A reader gave up on a fourth page once the others were late. Even with four, three decided how far the answer reached and which hand-overs were real. Three votes showed a post.

**Fix.** Where there are standbys, a whole answer takes four sure pages, from holders that four contacts name. Three give the same posts under a flag. A post needs four votes. Admissions still go by three, as writes do.

**What failed on the way.**

- Each level of a deep list waited for its fourth, and time ran out before the posts. A scan that is flagged already no longer waits.
- With two pages refused, the read ended before it had asked the standbys.
- A hot term's contacts may name nobody. Asking up to eight still flagged 2 searches of 100, against 3. The reader now makes a plain lookup, as it does for votes.

**Cost.** One more contact a lookup. Two crashes flag a range whose standbys have no copy, until one is replaced. Single storms in virtual time, at load 4 with `data=20`, on the first form of the fix, without four votes:

| Peers, hostile | Silent gaps | Flagged | p50 / p99, ms |
|---|--:|--:|--:|
| 1,000, 5%: before | 0 | 0.10% | 132 / 368 |
| after | 0 | 0.24% | 134 / 399 |
| 300, 20%: before | 0 | 0.25% | 145 / 480 |
| after | 0 | 0.30% | 144 / 420 |
| 1,000, 20%: before, stopped in its recovery | 29 | 6.9% | 183 / 1,150 |

In the first pair a search cost 33.2 and 35.6 kB. The last run was not repeated, so no storm shows fewer gaps. Its five printed gaps had four or five hostile responders, which this does not cure.

**What is left.** Four holders or four contacts, [now only beside late honest ones](../../decisions/hearing-holders.md). Four liars' ballot is that of four honest holders beside three sleepers (`TestFourLiarsSendTheBallotOfFourHonestHolders`). Demanding five was not built. [Folds and outlines](three-liars-feign-a-fold-or-outline.md) were mended later.

**Tests.** `TestThreeReplicasHideNoPostsWithoutAFlag`, `TestThreeReplicasShowNoDeletedPostWithoutAFlag`, `TestThreeContactsHideNoPostsWithoutAFlag`, `TestThreeReplicasHideNoHandover`,
`TestHostileHoldersAndRelaysNeitherHideNorBringBack`, `TestAnswersAreWholeRightAfterTwoCrashes` and `TestThreeReplicasAloneStillShowEverySavedPost`.

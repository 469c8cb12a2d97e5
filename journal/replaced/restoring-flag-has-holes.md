Replaced by [copying from returners](../decisions/copying-from-returners.md), which leaves nothing to await.

# Answers were whole while posts were still being restored

**Found by** an independent, model-run test, and by [the fix](restoring-is-unflagged.md) that made the flag.

**How it showed.** Three of 20 members retired the rest and saved 20 posts. After the sides had met, whole answers lacked them in each of these cases.

| Case | Cause | Fix |
|---|---|---|
| The replicas restart | The flag was in memory, and visits can be ten minutes apart. | It is on disk. |
| A live search | A watch was kept under the flag. | It is refused, so the search polls and sees the flag. |
| A lane is folded | Its home took the lane's list for complete. | The lane gives none. |
| Only a lost lane's holders return | They hold nothing at its home, so they never visited it. | They tell the home. |
| Two of the three crash | One member's word flags nothing, since it may lie. | It shows the others' alibis. |

**Alibis.** We had taken a lone survivor for a case that no peer can tell from a liar. But it takes three to save a post, so the other two can give their word in advance.
Each member of a side that has started over signs its neighbours' keys and the time. A replica counts such an alibi only if it had lost the signer before that time, and has not seen it since.

| Option | Why not, by reasoning |
|---|---|
| Ten minutes of flags on one member's word | Each liar of a table could flag all of its shards in turn. |
| Count any two members who left with the visitor | A liar would nap whenever two others leave. |
| Count an alibi of any member | After a rightful retirement every member gives one. |

**What failed.** A test of a side of two, which would need no third's word: it saved nothing. A test of a lost lane among 39 peers, seven of which crashed, was still flagged after seven minutes, and we did not trace why. The lane's test now plants the disks.

**Cost.** A new request, which only sides that have started over make: up to 13 for each member. A sync at a replica whenever a restorer's gaps change.
For two minutes after a return, each of a restorer's passes walks to its children. A liar who was on such a side with two who are gone can flag shards for as long as they are remembered.
A delete of a post that is still lacking is pending where it was not found, and a shared identity's offline post waits for its author's shard to be restored.

**Left.** There is no flag before the first visits, or at replicas whose tables lack the restorers. Two who return and then crash count for half an hour.

**Tests.** `TestWhatTheLastOfThreeRestoresIsFlagged` was expected to fail. `TestTheFlagOfRestoringOutlastsRestartsAndReachesLiveSearches` fails without the fix.
`TestALostLaneFlagsItsHomeThoughNoHolderOfThatReturns`, `TestALaneThatIsBeingRestoredIsNotFolded` and `TestAlibisOfMembersWhoWereNotMissingFlagNothing` have the rest.

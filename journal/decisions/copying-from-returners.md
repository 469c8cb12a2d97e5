# Replicas copy what three returners show

**Problem.** A side that had wrongly retired the rest [wrote its records anew](restoring.md) when it met them again, at 40 a minute, and had their shards flagged meanwhile. That flag rested on the restorers' word.
It had been mended eight times: for a lone survivor, lost lanes, restarts, silence, stand-ins, clients, far members and the end of a day. It took about 850 lines, and three members could still keep any shard flagged by merely saying so.

**Options.**

| Option | Verdict |
|---|---|
| Give the range a [dated mark](dated-gaps.md) on the word of three | It is on disk and replicated already. But three liars who then leave would mark any range for good, in a network with nobody to accept the loss. It would not end for clients either, since only members are polled. |
| Store what a visitor shows as an unadmitted entry, which flags the pages that it would be on | Exact, and it needs no timer. It is a new kind of entry in every page, summary and vote, and the posts would still come at 40 a minute. Not built. |
| Copy from any one returner, within a budget for each author | The budget holds for each replica and not for the network, and the wait for it needs the flag again. One member could plant a post anywhere. |
| Copy from three that were evicted lately | A nap of 20 s buys that, so it would only add code. |
| **Copy from three members that show a gap in the same shard, after any absence** | Chosen. The posts are there in seconds, so there is nothing to await. |

Three that had been away for a day were believed in this way already. We had rejected dropping the day, since three liars would be free of the rate. They were before, if they took turns with three more to stay away, and one replica is for its own ranges.

Alibis stay, since without them a lone survivor's posts would be lacking with no flag. Loans stay for what under three can show.

**Hand-overs** are no longer taken from any visitor, since three liars could then send a term's readers anywhere. The holders of a lost child copy its records under the home in their own stores, and bring them like any others.

**What failed.** At first a copy was the end of it. But restoring had also written each record to its other terms, whose holders may all be gone, and `TestClientsThatRestartWhileTheyRestoreLeaveNoFlags` lost 20 of its 120 words.
So a replica now restores the shards that it has copied, two minutes later. That duty was first kept in memory, and a restart within those minutes left the other terms whole without the post for good. It is on disk now. Refiling under every term would be quicker, but a visitor does not know which of a shard's records were lacking.

**Result,** in virtual time, one seed:

| | Before | Now |
|---|---|---|
| 20 posts of a side of three are all found, a minute after the sides meet | no, flagged | yes |
| The side then dies | flagged for a day, and then lost with no flag | all 20 stay |
| Three members say that they restore, and bring nothing | flagged | whole |

**Cost.**

- Three members can take posts past the rate in any range, with no day away. So can one that was on a side with two who are gone. `TestKnownBugThreeMembersBringAPostThatWasNeverAdmitted` shows it.
  They can keep a range flagged by bringing ever more. A post [cannot carry its admission](../bugs/hostile-peers/posts-without-admission.md), which would end that.
- If all returners die while they are copied, the flag ends after 30 to 45 minutes, or at the replica's restart. It was a day. A lasting mark there would be the first option again.
  `TestKnownBugThreeReturnersThatBreakOffKeepARangeFlagged` shows the flag, and `TestKnownBugThePostsOfReturnersThatDieWhileTheyAreCopiedAreLackingWithNoFlag` its end, with 90 of 300 posts.

## What no design can tell apart

**Before the first visit.** Three of twenty are cut off, and their operators retire the rest. The rest get the packets that they would if the three had died. No set has lost its quorum, so the promises demand whole answers.
The sides' first packets cannot come sooner than the heal, so a search at that moment is in the same state. Only the side could prevent it, by saving nothing. But it gets the packets that it would if the rest had died, and its operators have said so.

**What one or two members show.** A stored post shows no admission, so it looks like one that its holder has just signed. To flag it, or to copy it, gives any one member that power over every shard.
A loan keeps to the rate, and the post is lacking for the two to three minutes until it has one.

Both follow only from a wrong retirement, which the promises [assume away](../../docs/verify/promises.md).

**Tests.** `TestASidesPostsOutlastItAndAllOfTheirReplicas`, `TestThreeMembersWhoBringNothingFlagNothing`, `TestReturnersThatLeaveAgainLeaveTheirPostsAndNoFlag` and `TestItTakesThreeMembersToBringAPostFromAfar`.

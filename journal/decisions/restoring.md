# A side that retired the rest publishes its records anew

Replicas now [copy what three returners show](copying-from-returners.md), and this is left for what fewer do.

**Problem.** Two losses had only been read from the code: a hand-over of three members that had retired the rest, among over 24, and some posts of a minority that retired members who still ran.
We took the first for a gap in the rule for [seals](seals.md). A test showed one cause for both, and far more loss.

Three members retired the rest, and saved 20 posts of one word each and 60 in lanes. The writer then left. Four minutes after the sides met, whole answers had this (one run each, in virtual time):

| Members | The rest were | Crashes among the three | Words that lack their post | Posts found in lanes |
|--:|---|--:|--:|--:|
| 12 | off | 0 | 0 | 60 |
| 12 | off | 2 | 1 | 0 |
| 12 | cut off | 0 | 0 | 0 |
| 12 | cut off | 2 | 1 | 0 |
| 28 | off | 0 | 0 | 60 |
| 28 | off | 2 | 14 | 0 |
| 28 | cut off | 0 | 12 | 0 |
| 28 | cut off | 2 | 14 | 0 |
| 48 | either | 0 | 13 | 0 |
| 48 | either | 2 | 14 | 0 |

**Cause.** A stored record shows no admission, so replicas [take it](../bugs/cuts/long-cut-loses-writes.md) only from fellows, or from members that were away for a day. These three were away for minutes.
No rule for hand-overs could have found the ordinary posts.

| Option | Verdict |
|---|---|
| Believe three members after any absence | Three liars would be free of the rate after a nap. It does nothing for one survivor. |
| Count a seal's signers among remembered members | It brings the hand-over, and none of the records. |
| Leave it to the author's [checks](false-routes.md) | The device may be gone. |
| **Publish the records anew, on loans** | Chosen. The rate holds without believing anybody, and the lost hand-over is not needed, since the records go to their terms' homes. |

Admitting a record anew had been rejected twice, for needing the author's key or today's slots. [Loans](late-terms.md) need neither.

**What the gate gave up.** It lent only for a post that the author's shard showed. Now it lends unless that shard shows a later version, and checks that a term lacks the record.
A refused post stays out, since no other peer ever sees its signature. A modified client can use a lapsed slot without having claimed it, which is no more than it could by claiming and holding back.

**Wrong guesses.** Taking one record at a time restored 11 a minute, since each takes about two seconds and loans are given for a third of each period. Four at a time fill the pace.
By the code, a search cannot tell whether a term lacks a record, since it shows what the survivor holds as a standby. So both the peer and the gate ask the replicas by an offer.
A peer that returned to a network which had started over first counted as one of that side, and restored what it should not have had (`TestOneThatReturnsToNewcomersCannotPlantAPostPastTheRate`). Only one that was seated there does now.

**Result.** With 12 and 28 members, with and without two crashes, all 70 posts are found eight minutes after the sides meet.

## Lanes of a larger side

At first a peer restored its children only if some visit of its own had been refused. On a side of 14, a lane's holders may hold nothing that is refused, and those who are refused the hand-over have none of its posts.

The test took four tries. With one author, the refused had the same posts in that author's own lane. With 17 members left on the other side, those were split, called the roll and found the hand-over.
It needs 25 there, who stay whole. Whole answers then had this, seven minutes after the sides met (one run each):

| Change | Posts of 60 |
|---|--:|
| None | 9 |
| Children are restored though no visit was refused | 13 |
| And a peer that returns forgets its notices of lanes, and the links that it had confirmed | 60 |

**Wrong guess.** That the first change was all. Every restore then reported success, but had followed a contact's hint back into the lost lane, whose replicas remembered that the home once led there.
A post or a delete could have gone the same way for ten minutes, so the hints are dropped for every writer, and not only passed over in restoring.

Restoring every child was rejected. A side never forgets that it has started over, so each nap there would have been followed by offers of every record in a child to all its terms.
A peer now walks from the home to each child once, and restores only those that no quorum leads to.

## Backdated posts

A post does not carry the number of the last purge that its device had heard of, so its date stood in. At first any purge kept it out. Later only a post that was backdated to before a purge stayed out, as an import's are.

| Option | Verdict |
|---|---|
| Date it by when the sides met | It would pass a later purge on the other side. |
| Date it by the retirement | It misses a purge and an import that were both made after that. |
| Put the number into the record | The same draft must always make the same post. |
| **Each replica notes when it was written** | Chosen. It costs a sync and 58 bytes an entry, only for backdated posts on a side that has started over. |

A peer that has only copied the post notes nothing, since it may do so after a purge that the post came before. So one of the three or more that acknowledged it must return.

## Left

- Answers lacked the records, unflagged, until they were restored. [Most are now flagged](../replaced/restoring-is-unflagged.md).
- Anybody who gets hold of such records can take their author's loans and deliver nothing.

**Tests.** `TestWhatThreeSavedAfterRetiringTheRestIsFoundOnceOneOfThemMeetsThose`, `TestASideThatRetiredTheRestBringsItsProfilesAndNoDeletedPost`,
`TestAPurgeFromBeforeARetirementKeepsNoLaterPostFromBeingRestored`, `TestPostsThatAreBackdatedToBeforeAPurgeAreRestored` and `TestALaneIsRestoredThoughNoneOfItsHoldersWasRefused`.

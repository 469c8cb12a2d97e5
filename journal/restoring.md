# A side that retired the rest publishes its records anew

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

**Cause.** A stored record shows no admission, so replicas [take it](bug-long-cut-loses-writes.md) only from fellows, or from members that were away for a day. These three were away for minutes.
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
A peer that returned to a network which had started over first counted as one of that side, and restored what it should not have had (`TestOneThatReturnsToNewcomersCannotPlantAPost`). Only one that was seated there does now.

**Result.** With 12 and 28 members, with and without two crashes, all 70 posts are found eight minutes after the sides meet.

**Left.**

- Answers lack the records, unflagged, until they are restored.
- A post does not carry the number of the last purge that its device had heard of, so its date stands in. One that is backdated to before a purge stays out. Bringing it past a later purge would be worse.
  At first any purge kept it out: after one from before the cut, whole answers lacked up to half of 12 posts for good (`TestAPurgeFromBeforeARetirementKeepsNoLaterPostFromBeingRestored`).
- By the code, on a side of over seven a child's holder whose visits were all taken restores nothing, though the hand-over to that child may be lost.
- Anybody who gets hold of such records can take their author's loans and deliver nothing.

**Tests.** `TestWhatThreeSavedAfterRetiringTheRestIsFoundOnceOneOfThemMeetsThose` and `TestASideThatRetiredTheRestBringsItsProfilesAndNoDeletedPost`.

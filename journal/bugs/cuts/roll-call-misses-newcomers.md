# A roll call overlooked the newcomers who had saved posts in a split

**Found by** an independent, model-run test of restores.

**How it showed.** Six peers split evenly. Eight newcomers joined one side, saved posts and went off. Two of that side's members came back from backups. After the heal, whole answers lacked up to 12 of 40 posts.

**Causes.** Only the side's third member remembered the newcomers, and its word was lost in three ways.

| Fault | Fix |
|---|---|
| A peer whom the caller did not know counted only if two named it. | One is enough while two others are unheard or copies, since a side has three members. A liar thus still needs two faults beside it to keep a range flagged. |
| A member named only those that it had lost between the poll's start and itself. Nobody later had known the rest, and in a small network one poll is for ranges on both sides. | It names all that it has lost. The caller keeps those on its walk. |
| A member's second answer replaced its neighbours, so one that it had evicted meanwhile was named nowhere. | Such a neighbour becomes an absentee. |

**Wrong guess.** That the first was all. The test still failed after the first and third fixes, and a log of the answers showed the second. The third was read from the code, and has only a test of its own rule.

**Cost.** All three only add flags. With two dead, a returning peer's old table was then believed alone, which [has been put right](stale-namer-flags-everything.md).
An answer to a roll call can name more peers, 256 at most as before. Members of an earlier version still name too few.

**Tests.** `TestARollCallMissesNewcomersWhomOnlyOneRemembers`, three cases of `TestWhichRollCallsEndABreak`, and `TestALaterAnswerForgetsNobody`.
The rolls of that table named neighbours beyond the end of a small ring, who counted as two strangers. They now go round it.

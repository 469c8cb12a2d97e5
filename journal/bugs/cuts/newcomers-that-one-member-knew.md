# Dead newcomers whom one member knew leave no mark

**Open.** **Found by** reading, when [gaps got their marks](../../decisions/dated-gaps.md).

**How it shows.** A side of a cut saves posts with newcomers, and all but one of its members die. The range is flagged for a day. Then it is whole, with no mark and without those posts.

**Cause.** A loss is kept only for members whom the holder knew itself, or three others name. One liar who had invented the newcomers would send the same packets.

**Not tried.** Believing one member, since any one could then mark any range until its operators act. See [the argument](../../decisions/what-cannot-be-fixed.md).

**Test.** `TestKnownBugDeadNewcomersWhomOneMemberKnewLeaveNoMark`, on a holder's state alone.

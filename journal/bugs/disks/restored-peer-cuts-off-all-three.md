# One restored peer stopped a network of three for good

**Found by** one of the project's own tests, and traced by an independent, model-run test of the lab.

**How it showed.** Two of three members were replaced in turn, and the third was then restored from an older backup. Nothing was saved again, though all three ran.

**Cause.** The restored peer listed five members, two of them dead. Among two voters one is "many", so each newcomer believed that it had missed two members, and found no majority. That left nobody to lend the restored peer a standing.

**Fix.** A member of three says since when it has been enrolled. A peer gives up its baseline if the only two that answer have enrolled since it was last whole, and count just themselves and it. It then reports their size, and borrows.

**What failed.**

- The first trial had no dates. But two old disks that return to a member that has replaced them look just the same, and would have become whole beside the true network. `TestAMemberDoesNotYieldToTwoThatItHasReplaced` fails without the dates.
- We first sent the date only from voters that were cut off. That came too late for 6 of 24 sets of keys: one newcomer had begun to borrow by then.

**Cost.** About seven bytes in a vote, in networks of three. The model of standing has no such dates, and does not check this rule.

**What is left.** In a larger network such a peer harms nobody, but is cut off for about 45 s.

**Test.** `TestARestoreAfterTwoReplacementsLeavesAllThreeSaving`.

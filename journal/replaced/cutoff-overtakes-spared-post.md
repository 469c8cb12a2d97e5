Replaced by [purges that holders apply](../decisions/purges-by-epochs.md).

# A cutoff that came first shut out a post that its purge had left

**Found by** a model-run review of [restoring cutoffs last](purge-on-lone-side-holds-nothing.md).

**How it showed.** A member returned with a post that a cancelled purge had left. The author's replicas had the cutoff already, refused the post, and whole answers lacked it for good.

**Cause.** Only the order of one member's work kept the two apart. Another restorer may finish first, and the purging device's rechecks put a cutoff back too.

**Fix.** A post passes the cutoffs that were written to its restorer while their side was alone, since their purges could list it.

**What failed.** It first passed all that the restorer held. That let a post past the other side's purge in `TestASideThatRetiredTheRestBringsItsProfilesAndNoDeletedPost`.

**Cost.** It then passes an earlier purge of the other side too, since cutoffs are passed by number.

**Left.** A member that holds the post only under a word, or in a child, has no cutoffs, and one that only copied them does not know their side. Every disk is then as it would be after a purge on the other side, which must keep the post out: `TestKnownBugACutoffShutsOutASparedPostThatOnlyAWordsHolderRestores`.

**Test.** `TestARestoredPostPassesTheCutoffsOfItsOwnSide` fails without the fix.

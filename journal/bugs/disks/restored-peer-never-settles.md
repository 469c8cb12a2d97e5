# A peer that was restored from before two replacements never settled

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One of five peers was backed up, two others were replaced, and the backup was restored. That peer said `settling` for good. Two deaths then flagged every answer.

**Cause.** Its baseline had the two that had left and the two newcomers. Five of seven is whole with two silent, but under the 72% that it takes to strike them. The others still had it seated, so it never borrowed their baseline.

**Fix.** A peer may strike any number if every other member of its table is whole, seats it, and has just that table for its baseline. Those have dropped the rest by the usual steps, and it only comes to the baseline that all of them have.

**A first attempt fixed only snapshots.** A marked copy [does not count in full](copy-on-each-side.md), so it was cut off for 40 s, borrowed, and took over a minute to settle. The same answers now end that doubt too: nobody is left for its original to make a side with.

**The model.** `model/standing.pml` holds with the rule, and fails if a peer strikes without those answers (`ALL_AHEAD`). A mutant that asks only for whole voters, whatever their baselines, did not fail in the one scenario that it was tried in.
The model has no old disks and no rule for two silent members, so the case itself rests on the test.

**Left.** A peer that lacks most of its old baseline, as after two replacements among three, is still cut off for about 45 s before it borrows. The same test saw flags or pending posts for 70 s there.
`TestKnownBugAPeerRestoredFromBeforeMostReplacementsIsCutOffForLong` shows it. The wait is what shows that the others have gone ahead for longer than any standing lasts, and [to borrow without a reason is unsafe](../cuts/returners-stay-cut-off.md).

**Test.** `TestAPeerThatIsRestoredFromBeforeTwoReplacementsSettles`.

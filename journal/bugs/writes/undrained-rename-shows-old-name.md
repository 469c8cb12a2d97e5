# A child's holder showed an old name while the parent had the new one

**Found by** reading the fix for [a sibling's old name](../hostile-peers/one-liar-shows-a-siblings-old-name.md), and shown in virtual time.

**How it showed.** `dan0` had become `danzzzzzzzz`, which the parent had yet to move to its child. One holder of the child sent the old profile, and a whole answer showed it.

**Cause.** The new name ranked below the parent's full page, so that left it out. A reader takes such silence for a mark, but not in ranges that were handed over.

**Fix.** A page marks the people whom it passes over in those ranges.

**Cost.** Four bytes for each, until they are drained. Replicas of earlier releases send no such marks.

**Test.** `TestAHolderOfAChildShowsNoOldNameThatItsParentHasYetToDrain`.

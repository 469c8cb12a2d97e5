# A founding flags answers, though nobody is lost

Still open. **Found by** an earlier model-run check.

**How it shows.** When 150 peers join at once, half of them behind NAT, half or more of the next seconds' answers are flagged. Foundings of 100 or fewer flagged none.

**Cause.** As that check traced it on 300 peers: newcomers push the members of a range's open sets so far behind that they report no more, and the range is taken for lost.

**Fix.** None is in. A prototype that lets newcomers in one at a time took one run to 14 flagged of 5,446, but was not finished.

**Expected to fail.** `TestKnownBugAFoundingFlagsAnswersThoughNobodyIsLost`.

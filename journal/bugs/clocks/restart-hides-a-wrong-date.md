# The earlier of two edits won, if a restart had put a wrong clock right

**Found by** a tester of [the fix for wrong clocks](slow-clock-loses-an-edit.md), which left it as a known issue.

**How it showed.** Two offline devices edited a post. The phone's clock was wrong, and right again after a restart. If the phone came online first, the clocks decided wrongly and nobody was asked.

**Cause.** Nothing on the phone tells that clock from a right one, so its edit goes out if it meets no rival. That was taken for proof that no fix exists. But the laptop does meet a rival. It only could not see that the rival's date was a guess.

**Fix.** An edit that goes out with a date which nothing has confirmed is signed anew first, with the same date and a mark. An edit that has waited reads the post's newest version before it goes out, and is held if that is a marked one which it did not know.
The mark is four bytes of the revision's salt, which only breaks ties, so no layout changes. An app's edit gets it when it is prepared.

**Rejected.**

| Option | Why not |
|---|---|
| Hold every edit that has waited and meets a rival | With every clock right and confirmed, two devices' offline edits would need a question, where the later now wins. |
| One bit as the mark | Half of all stored edits have it. |
| Mark every edit of an unconfirmed clock when it is made | Those that turn out right would need signing anew, and the pending edits of an earlier release would have no mark. |

**Cost.** An edit that has waited for over 2 s takes one more read. Its member is asked if another device's edit met a restart offline, though that clock may have been right. Such an edit gets a new pending id as it goes out.

**What is left.** Two devices that come online within the same few round trips can each read before the other has written. The dates then decide. `TestKnownBugTheEarlierOfTwoEditsThatCrossWinsByAClockThatARestartPutRight` shows that. The second writer does meet the first at the author's shard, but has then displaced its text, and the first may have been called `saved`.

**Test.** `TestAnEditLosesNothingByAClockThatARestartPutRight`, which was an expected failure.

# A slow clock's offline post kept an early date

**Found by** a model-run review. It was a regression: once a post's id could no longer change, the test of this was weakened, and the rest became an expected failure.

**How it showed.** A phone that had been off started with no network and a slow clock. Its post was saved with the last time that the phone had heard, so `since:` missed it.

**Cause.** A post's id holds its date. One that is dated ahead is held because no replica takes it. Nothing looked at one that is dated early.

**Fix.** Once the clock is confirmed, a post that was dated without it is checked, at the step where an edit is. If it is over 2 s early it is held as `clock`, and a confirm makes a new post, as for a fast clock.

| Since the post | It is held if |
|---|---|
| The peer has run on | The time that has passed puts it later than its date. Steps of the clock count as putting it right, [unless it was known to be right](right-clock-holds-a-post.md). |
| The peer has restarted | The clock's present error puts it later. Or the clock was then behind the last time that the peer had heard, and its present error does not explain the date. |

The new post has the true date, with a fast clock too, unless a restart or a step has hidden that. If the post's request has not been answered yet, nobody has its id, and it is made anew with no question.

**What failed.** At first a confirmed thread fell apart, since each new reply still named its parent's first id. A post that gets a new date now names the successors of this peer's posts, so a thread holds if it is confirmed in the order listed.
Four tests let a slow clock's posts go out unasked, which is the bug. They now answer the question.

**Rejected.**

| Option | Why not |
|---|---|
| Sign it anew unasked | Replies name the first id. That [broke threads](../../replaced/redated-post-loses-its-thread.md). |
| After a restart, date it by the clock's present error | The clock may have been right at the post, and the new date would be early. |
| Hold every such post that has met a restart | Phones stop apps often, and most clocks are right. |

**Cost.** Such a post waits for its member, and a reply to it that is not made anew itself names the cancelled id. A clock that was right at the post and is slow after a restart causes a needless question.

**What is left.** A clock that was slow, but not behind the last time that the peer had heard, leaves no trace once a restart has put it right. An app's post is not checked: the peer cannot tell whether the app chose its date.

**Tests.** `TestAPostMadeOfflineGetsTheNetworksDate`, `TestASlowClocksPostIsHeldThoughTheClockHasBeenPutRight` and `TestASlowClocksPostNeedsNoConfirmIfTheNetworkAnswersDuringItsRequest`.

**Expected to fail,** for what is left: `TestKnownBugAPostKeepsTheDateOfAClockThatARestartPutRight`.

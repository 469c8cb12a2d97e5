# A confirm gave an early post another wrong date

**Found by** other seeds of `TestRepliesStayTrueOnThreeDevicesWithOutagesAndWrongClocks`.

**How it showed.** A thread fell apart though it was confirmed in the order listed. Its first post was made anew twice, and the reply named the id in between.

**Cause.** The post was held as `clock`, and its peer restarted. The confirm came before the clock was confirmed, so the new post's date was a guess too, and was held in turn.

**Fix.** Until the clock is confirmed a confirm of such a post gets a 503, and leaves it held.

**Wrong guess.** That a slow clock takes its own post for one that is dated ahead. A test of that passed with no change.

**Cost.** After a restart offline, the member can cancel the post, but confirm it only once the network answers.

**What is left.** Each post finds out for itself that it is early, so a reply can be listed as held before its parent is. Confirmed then, it names the id that is cancelled next. One seed in twelve of the test above still shows that.

**Test.** `TestAnEarlyPostIsNotMadeAnewBeforeTheTimeIsKnown`.

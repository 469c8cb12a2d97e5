# A resumed stream said `skipped` for posts that it had just given

**Found by** an independent, model-run test of the fixes to live streams.

**How it showed.** Resumed over 1,300 posts, it gave the newest 1,020, and then called 500 of those skipped and stopped looking after them.

**Cause.** A turn that fell short of the older posts did not count those that it had read as settled.

**Fix.** Every sure turn settles what it has read and is due.

**Test.** `TestAResumedStreamSkipsNothingThatItHasJustGiven`.

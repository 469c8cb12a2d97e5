# A feed that waited behind feeds of other sizes said nothing

**Found by** an independent, model-run test of [the fix for starving feeds](feeds-starve-in-silence.md).

**How it showed.** Beside eight others, a feed of 250 authors stayed `current` while it lacked saved posts for up to 47 s.

**Cause.** Each size has a line, and the lines pay by turns. The first of a line was excused all of its wait, though it got a seventh of the upload.

**Fix.** A feed is excused only the time that its own bytes take of the share. In the same run it then lacked a post for at most 9 s before it said so.

**Cost.** Large feeds say `unavailable` more often.

**Test.** `TestAFeedThatWaitsBehindThoseOfOtherSizesSaysSo`.

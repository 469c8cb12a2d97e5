# A stream of 300 authors is repeated every 21 to 67 s, not every 15 s

Open. Found by an independent, model-run test of the fixes to live streams.

**How it showed.** At the default upload, with no fault, turns came every 21 to 33 s at a post every 5 s, every 38 to 53 s at a post a second,
and every 53 to 67 s beside 30 other streams. No post was seen to be lost.

**Cause.** The waits add up. A turn's pause, 50 ms for each read of the head and the catch-up, is slept in full. Only then does `inTurn` begin to pay for the upload, about 6 s for each of head, catch-up and sweep.
The head's posts are held back until the other two have been read.

**Not fixed, and not tried.** Taking the time spent paying off the pause would not be enough: a catch-up doubles the pause, so turns came every 30 s even with no upload limit.
It would also change the [pacing](bug-many-streams-default-upload.md) that leaves room for a member's own searches, and needs measuring.

**Test.** `TestATimelineOf300AuthorsIsRepeatedEvery15Seconds`, expected to fail.

# A stream of 300 authors is repeated every 21 to 67 s, not every 15 s

Found by an independent, model-run test of the fixes to live streams.

**How it showed.** At the default upload, with no fault, turns came every 21 to 33 s at a post every 5 s, every 38 to 53 s at a post a second,
and every 53 to 67 s beside 30 other streams. No post was seen to be lost.

**Cause.** The waits add up. A turn's pause, 50 ms for each read of the head and the catch-up, is slept in full. Only then does `inTurn` begin to pay for the upload, about 6 s for each of head, catch-up and sweep.
The head's posts are held back until the other two have been read.

**Fix.** A turn's pause counts from its start. A stream of over 60 reads asks for a long first page, which spares the catch-up. It sweeps during the pause, and any stream pays its debts then.

**A failed attempt.** With only the first two, 10 of 70 posts were late: one turn paid for the first turn's reads and for a sweep while it held the news.

**Cost.** Such a stream takes its share of the upload more often. What its sweep finds is said at the next turn. Beside many other streams it is still slower, since they share one budget.

**Test.** `TestATimelineOf300AuthorsIsRepeatedEvery15Seconds`.

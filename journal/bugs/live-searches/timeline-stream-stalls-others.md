# One stream over many authors held up every other stream

Found by an independent, model-run test of the fixes to searches.

**How it showed.** At the default upload, beside a stream of 700 authors, a stream for one word gave posts up to 14 s late. The second release took 1.8 s.

**Cause.** The new pacing of streams was first come, first served, and a turn reserved all its reads at once. Reads beyond the expected were charged to whoever came next.

**Fix.** Turns within a factor of two in size queue in one line, and the lines pay for a read each by turns. A stream pays for its own further reads, before its next turn. The same case now takes 1.8 s at worst.

**Not chosen.** If every stream paid read by read, with no lines, equal streams would all finish paying together, and overshoot as they did before they paid beforehand.

**Cost.** Streams of about the same size still wait for one another.

**Test.** `TestATimelineDoesNotHoldUpOtherStreams`.

# After a sleep, the stream of a hot query left saved posts behind in silence

Found by an independent, model-run test of recorded runs against every promise.

**How it showed.** A follower slept for 30 s, while a post was saved late and its query gained relays. The stream then said `current` with a later `since`, and neither gave the post nor said `skipped`.

**Cause.** Relays hold a hundred posts, so the stream let the older ones go. It took them as looked at if the last result had been given before, however long ago it had read them.

**Fix.** The stream notes when it last read its whole span in one turn. Unless that was the sweep before, by a clock read at that moment, it says `skipped`.

**The same kind.** Relay pages and outlines aged by the monotonic clock, which stops in a suspend, so a woken peer could serve or believe one that was days old. `hot.Age` counts the wall clock too.
This came from reading the code, and was not shown on real peers.

**Cost.** A stream with over a hundred posts says `skipped` once when its query becomes hot, though it may have missed nothing.

**Tests.** `TestAStreamThatSleptOwnsUpToWhatRelaysNoLongerHold` and `TestAnOutlineAgesDuringASuspend`.

# A stream without watches did not notice a lost link

**Found by** testers, on processes.

**How it showed.** A stream of `from:following` with an empty list said nothing during a cut of 24 s, where 15 s are promised. A feed of 300 authors took [26 s](feed-is-late-in-silence.md#cut-off) at a second cut, since it had given up its watches at the first.

**Cause.** A stream learnt of a lost link when a renewal and the lookup after it failed. Neither of these had a renewal.

**Fix.** That rule is gone. Any stream whose peer has heard nothing for 8 s pings three peers in turn, and says `unavailable` if the silence outlasts those. It says so in the middle of a pause or a read too.

**Other ways.** To watch the viewer's own shard would have helped only the empty list. A lookup is no probe, since a small network's is local.

**A failed attempt.** The peers were first drawn when the silence was 8 s old. By then a feed's 300 failed renewals had left none that counted as well, so it pinged nobody. The last draw that found any is now kept.

**Cost.** A ping every 8 s, for each stream of a peer that hears nothing else. One with watches hears an answer every 7 s, and sends none.

**Tests.** `TestAStreamSaysSoonThatItHasLostItsLink` and `TestAFeedWithoutWatchesSaysSoonThatItHasLostItsLink`, with five cuts each. On processes, the tester's script took 12.4 to 12.8 s for 300 authors at three cuts in a row, and 7 to 12 s for one.

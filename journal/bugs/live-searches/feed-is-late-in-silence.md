# A feed that was behind, or had lost its link, was slow to say so

**Found by** CI, where `TestAFeedThatWaitsBehindThoseOfOtherSizesSaysSo` failed on one seed in eight, and by a tester. [The longer time for a turn](feeds-starve-in-silence.md#a-turn-that-was-wasted) had made both worse.

## Behind

**Cause,** from a trace of every turn. A feed of 250 authors waited 16.8 s in line, of which its own 5 s are excused, and so stayed just under the 12 s. It then read for 4.9 s, and was not sure. One failure is not reported, and a feed's reads did not count at all, though they took up to 8 s. Nor could a stream say anything in the middle of one.

**Fix.** A feed's reads count like its wait in line, second by second. So does the time that its last sure head took, since the first of its shards were read that long ago.

**Left.** A feed's pause between two turns does not count. It is 1 s in a crowd, but 7 s for a lone feed of this size, so one that meets a crowd all at once can be silent for about 25 s.

## Cut off

**How it showed.** A resting feed of 300 authors said `unavailable` 25 to 35 s after its link was cut, where 15 s are promised.

**Cause.** Its renewals failed within seconds, but that only ended its rest. It then had to pay for two turns of all its shards, and wait each out.

**Fix.** If nobody answers a renewal, the other holders or the lookup after them, and the peer has heard nothing for a renewal's 7 s, the stream says so at once. Silence alone would not do, since a feed without watches asks nothing for longer than that.

**Left.** The tester's script, on a busy machine, now took 13.0 s at its first cut, and still 26.3 s at a second one a minute later. By reading, the feed had given up its watches at the first, and takes them again only after seven turns, so it had no renewals to fail.
A stream of one shard renews only every 7 s, and the tester saw it take 13 to 20 s. That was not measured again. [Pings](empty-feed-misses-its-lost-link.md) have since replaced this fix.

**Cost.** Feeds on a crowded or thin upload say `unavailable` more often.

**Tests.** That one, and `TestARestingFeedSaysSoonThatItHasLostItsLink`.

# A feed said `current` with a head that was two minutes old

**Found by** `TestAFeedThatWaitsBehindThoseOfOtherSizesSaysSo`, at seed 2, after streams came to [go by arrival](../../decisions/live-searches-by-arrival.md). The earlier code had the same rule, but passed seeds 2 to 4.

**How it showed.** A feed of 250 authors, with no watches and little upload, took a turn of 149 s and five reads of all its shards. It then said `current`, and lacked a post of 20 s before.

**Cause.** The time that a stream has waited in line was set to zero after the catch-up, not after the head.

**Fix.** The catch-up's wait counts, so the stream stays `unavailable` until a turn is quick.

**Test.** `TestAFeedIsNotCurrentAfterACatchUpThatWaitedLong`.

# An idle gateway flagged every timeline of over 200 follows

**Fixed for up to 400. Found by** a tester, who ran the sixth release's documented programs against the new peer.

**How it showed.** At the default upload, a gateway's only caller got a timeline of 300 with about 96 shards `missing`, every time. The sixth release gave it whole in under a second.

**Cause.** It came with [the meter](completions-starve-gateway.md). A caller's first 200 reads may compete for the upload, and further ones get only what is spare.
But a wide search ends in time only by borrowing from the next five seconds, which spare reads may not. So the limit that was meant to share the upload cut a search off.

**Fix.** The burst is 400 reads, about what the default upload can borrow. The rate of ten a second stays.

**Tried first.** A second allowance, which all callers share for reads beyond their own. One caller could then keep up twenty reads a second, and `TestOneCallersTimelinesLeaveOthersTheirSearches` failed on two seeds of three.

**Cost.** A caller that has been quiet for 40 s can hold up others' searches with a burst twice as large.

**Left.** A caller that asks for a timeline of 300 every 30 s or more often is past the rate, and still gets flagged answers from an idle gateway (`TestKnownBugAnIdleGatewayFlagsATimelineOf300ThatIsAskedForOften`).
We had written that 30 s is enough. A tester got flags from the eleventh answer on: such a timeline takes about 310 reads, and the burst hides the ten too many for a while. At 35 s, all of 13 were whole on processes.

**Test.** `TestAnIdleGatewayGivesAWholeTimelineOf300`

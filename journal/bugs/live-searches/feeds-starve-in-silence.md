# Quiet feeds starved each other for minutes, and said nothing

**Found by** an independent test.

**How it showed.** Thirty callers of a gateway each followed 50 quiet authors. A new post took 149 to 393 s to reach them, and almost none said `unavailable`.

**Causes.**

1. Eight holders have room for two thirds of those watches. Each shard without its four asked again every 7 s, and those tries took most of the upload from reads.
2. The read of one tipped post was billed as all 50, and queued with the full reads.
3. A stream in line heard no tips, and its read counted from before the wait. So each wait caused another.
4. Nothing looked at the time during a wait.

**Fix.**

- A stream that has waited for 12 s says so, whatever its size.
- One that lacks a shard's watches gives up all, which lets others rest, and asks again after seven reads of each shard.
- No new feed gets watches while renewals take half of the streams' upload. Watches are paid for a read's worth at a time, so that they keep up beside reads.
- Tipped reads have their own bill, and go on while a full read waits. Feeds with watches queue apart.
- A read answers the tips that came during its wait, unless its query has usernames, which were looked up before.

Seconds until a post came, on real processes, one run each. The post is made 20 s after the last feed opens.

| Feeds of 50 | Members | Before | After |
|---|--:|---|---|
| 30 | 8 | 149 to 393 | 17 feeds within 1, the rest 3 to 66 |
| 30, open for three minutes | 8 | not run | 18 within 1, the rest 3 to 19 |
| 60 | 8 | over 560 for 56 | 19 within 1, the rest 4 to 190 |
| 30 | 24 | 53 to 134 | all within 2 |

None was a minute late without saying so.

**What failed.** At first only a new first page could end `unavailable`. That put the feed in line again, so no feed ever came to rest. Now one that has no reason to read says `current`.
Without tipped reads in line, the full read of every five minutes kept about half of the watched feeds deaf at 200 kbit/s.
Without the bound on renewals, 4 and 6 of 20 feeds lacked a post after four minutes at that upload, against none with it.

**Cost.** One shard that lacks watches for a moment makes its whole feed read for seven turns. Feeds that cannot rest go back and forth between `unavailable` and `current`.

**Left.** Feeds for which holders or upload have no room are still late, as the table shows. A feed with no watches must read each shard, and the default upload allows 50 reads a second.

**Test.** `TestQuietFeedsDoNotStarveEachOther`. `TestKnownBugFeedsThatFindNoWatchersAreLate` is expected to fail.

## A turn that was wasted

That test failed on one seed in eight or so, and other changes then made it the seed that CI runs. One of 14 feeds on a link of 200 kbit/s lacked a post after four minutes.

**Cause,** from a trace of every turn. A feed waited about 90 s to pay for its 51 reads, and then had the time of one search to make them. Its requests take up to 4 s to leave such a link.
So a turn often ran out of time, and the next was a whole line away. The feed that failed had lost two in a row.

**Fix.** A turn also gets the time that its requests take to leave. Turns of over 40 reads that were not sure fell from 18% on two seeds to 8% on twelve, counting those that the test's end cut short. No feed was late on those twelve.

**Cost.** A feed of 50 authors waits 0.75 s longer for a silent shard at the default upload, and asks other holders half of that later. One of 12 or fewer is unchanged there.

`TestQuietFeedsDoNotStarveEachOther` was once reported to fail on seed 6. That did not repeat on 90233631 or db95373f, and it passed on seeds 1 to 100 after [the change to lanes' logs](many-lanes-deafen-streams.md). No cause was found.

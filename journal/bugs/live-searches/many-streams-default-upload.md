# At the default upload, 64 streams spoiled a peer's other searches

Found by an independent, model-run test of the clients. Fixed in part.

**How it showed.** With 64 streams at 20 posts a second, a fifth of the member's own searches were `partial`, the streams reported over a hundred false outages, and 13% of the posts were skipped. Even 64 quiet streams took the whole upload.

**Cause.** Each stream read once a second, whatever the budget, in the same share as the member's searches.

**Fix.** All streams of a peer wait their turn in three quarters of its upload budget, by an estimate of each read's bytes. A read's time begins only then.
In the same case no search was flagged and no outage was reported.

**Cost, and what is left.** The streams skipped 25% of the posts, and said so. Giving them all took 3.9 Mbit/s without a limit, five times the default budget.

**A failed attempt.** With half the budget, and a long page counted as five usual ones, the streams used 200 kbit/s and gave only 41% of the posts.

Paying for a union's further reads only afterwards let many streams overshoot together, and a member's search was flagged in about one run in 35. A stream now pays beforehand for as many as it last made.
The figures above are from before that change.

**Tests.** `TestManyStreamsLeaveRoomForAMembersSearches`, and `TestManyBusyStreamsKeepUpAtTheDefaultUpload`, which is expected to fail.

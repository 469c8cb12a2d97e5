# A stream missed late posts and deletes behind hand-overs

Fixed in part. What it left among many lanes was [fixed later](many-lanes-deafen-streams.md).

**How it showed.** A stream that had lived through a flare, and then given a thousand more posts, never heard that a post of the flare was deleted. Nor did it give a late post of those dates. It had said `skipped` for them.

**Cause.** Such writes go to a child or a lane. A stream watches those only while it holds posts there, or for half an hour after their epoch. The home's log had only what the home stored.

**Fix.** A writer asks the home for the way to any past range. So the home lists those writes too, and sends tips for them. It first checks their admission, or any stranger could fill its followers' hints.
It does that only while somebody reads its log, so that imports cost other homes nothing. It leaves out ranges that still take new posts, since a flare's home is short of time.

The stream needed no change, and still says `skipped`. Only three replicas are sure to get the record, and a retry goes straight to its lane.

**Left.** Contacts name lanes until ten minutes after their epoch, and writers then skip the home. Up to four lanes are watched for that time, but no more. `TestKnownBugAStreamDoesNotGiveALatePostAmongManyLanes` shows it. Neither cure was built:

| Cure | Why not |
|---|---|
| Late posts always go by the home | Under overload every post is late, so the home would get the whole flare back. And a stream reads no log while its term has over four lanes. |
| A pass goes on through all that the stream remembers | That is up to 320 pages, or 16 minutes, where it is 10. Deletes of the newest posts would wait as long. [An earlier try](stream-drops-late-posts-that-it-reads.md) has figures. |

**Test.** `TestAStreamGivesLatePostsAndDeletesInLanesOfLongAgo`. No test has a child, or a crowd, which take the same way at the home.

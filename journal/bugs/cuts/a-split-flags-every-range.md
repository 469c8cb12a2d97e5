# A loss of over 38% flags every answer

**Open.** **Found by** the project's own documents.

**How it shows.** Five of twelve members crash. The seven save, but flag every answer until the five are retired, or for a day. Many ranges have kept most of their voters and replicas.

**Cause.** A bare majority is split, and a split flags everything: one member that votes on both sides of a cut can give the other side a majority too.

**What we built.** A split flagged only re-formed sets, and was a break only for those. `TestKnownBugLosingFiveOfTwelveAtOnceFlagsEveryAnswer` then passed, and so did the four guards against liars and snapshots beyond a cut that we ran.
So we wrote one in which both sides are split and save: thirteen members, cut six and six, with a snapshot of the thirteenth at its address on the far side.
One side keeps a range's set and the other re-forms it, and on both seeds a whole answer lacked a post that the other side had saved. Today's rule flags both. It was not kept.

The seven of twelve get the same packets as seven of such a side, so no rule can spare the one and flag the other. That is the price of bearing a liar or a snapshot in a cut.
From 435 members on a split side saves nothing, but the other side may be whole with 58%. Unflagged answers there would let 8% of liars do what now takes 16%. That is computed, and was not built.

**Tests.** The new guard is `TestTwoSplitSidesThatShareASnapshotFlagEveryRange`. Expected to fail: the test above, and `TestKnownBugLosingTwoThirdsAtOnceStopsWrites`.

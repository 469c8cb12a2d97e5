# A lasting hot tag is flagged, and the commonest words are not reached

Still open. **Found by** the project's own runs at [100,000 peers and more](scale.md).

**How it shows.** On 150 peers with 300 kbit/s each, about 45% of answers are flagged under a hot tag, with stalls and naps, and under 1% without. With three of a home's replicas asleep, no post of a flare is saved for 10 s. A search below three ranges of 64 silent lanes gets an empty, flagged page.

**Cause.** On larger runs a model-run check found that the top of the relays' tree is made of the term's contacts, which are already short of upload, and that a page must cross the whole tree in one refresh. The small run was not traced. A notice of lanes takes three of the home's replicas. A reader must visit every lane of a range before it vouches for what lies below.

**Fix.** None is in. The flags on searches for people by one letter were not reproduced: 83 a second on 40 peers flagged none of 1,666. Four times that flagged 45%, which may be plain overload.

**Expected to fail.** `TestKnownBugAHotTagIsFlaggedAmongStallsAndNaps`, `TestKnownBugThreeSleepersAtItsHomeStopAFlaresPosts` and `TestKnownBugSilentLanesKeepASearchFromSavedPosts`.

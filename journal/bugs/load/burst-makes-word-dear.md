The sizes here were replaced by [larger shards and fewer lanes](../../decisions/shard-size.md).

# A burst of sixty posts made a word dear for good

**Found by** an independent, model-run test on real processes.

**How it showed.** A word got 60 posts in a fifth of a second. In an idle network, 100 s later, one search for it uploaded 27 kB, and at five a second 50 to 87 of 100 failed.
On a busy machine the posts came more slowly and the script passed, so the bug was once taken to be gone.

**Cause.** The home judged the rate by its last 30 posts, found 300 a second, and opened sixteen lanes. Lanes are for good, and a reader pays 1.6 kB for each.

**Fix.** At the 31st post nothing tells a burst from a flare, so both get four lanes. The rate counts in full only once the home has seen more posts than four lanes take in one look, which is 168.
For the next 2 s it also counts the posts that it redirects, once each, since a flare's writers keep coming until the notice has spread.

**Rejected on paper.** Four lanes until the watch has counted them: a large flare would lie on four for a second or more. Lanes that fold back: see [silent lanes](hot-tag-collapses.md#silent-lanes).

**Cost.** A flare's first range has four lanes beside its sixteen. One of 80 to some hundreds of posts a second gets sixteen only from the watch, after one to three seconds.

**Left.** A burst of over 168 posts still gets sixteen lanes, and its word stays as dear until newer posts fill its page. Hand-overs are permanent, so no word that has them is healed.

**Tests.** `TestAShortBurstLeavesAWordCheapToSearch`, in which 86 of 100 searches failed before, `TestAFlareThatGoesOnGetsSixteenLanesAtOnce`, and `TestKnownBugALongerBurstMakesAWordDear`.

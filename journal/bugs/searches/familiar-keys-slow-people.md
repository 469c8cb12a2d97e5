# Each key ever named in `from:` was kept, and walked by every search for people

Found by an independent, model-run test of crashes, hangs and guards.

**How it showed.** After 300 searches among 1,000 different authors each, 16 searches for people took 6 to 11 s and a gigabyte.

**Cause.** Only the keys that were merely met were bounded.

**Fix.** Chosen keys have the same bound, and the oldest are forgotten as new ones come, not only when people are searched. A search walks at most three times
that bound, so a store that already holds too many answers in time, and is trimmed in the background.

**Cost.** Past 8,192 chosen keys the older half lose their place ahead of namesakes, until their posts are searched again.

**Tests.** `TestChosenKeysAreBoundedToo` and `TestASearchWalksOnlySomeOfTooManyKeysAndThenForgetsThem`.

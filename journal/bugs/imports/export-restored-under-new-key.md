# An export was restored under a key made on the spot

**Found by** an independent, model-run trial of public reports.

**How it showed.** On a new machine a member imported their posts before their identity. Every post was then there twice, by two authors.

**Cause.** Nothing compared the lines' `author` with the importing key, which the command had just made.

**Fix.** The command stops before it makes a key if Murmur's own lines name another, unless `--author` is given. `--dry-run --json` keeps the author, so its output is judged alike.

**Test.** `TestAnExportTakesPostsToAnotherNetworkWithTheirIDs`.

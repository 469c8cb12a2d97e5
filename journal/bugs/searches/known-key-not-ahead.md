# A chosen key did not go ahead of its namesakes unless its name had been seen

Found by an independent, model-run test of the clients.

**How it shows.** Sixty people are called `ana`. A key whose posts were searched, and whose profile this peer has not seen under that name, is not on the first page.

**Cause.** A familiar key is a candidate only if its last seen profile matches, or if it is in the first stretch of the list.

**Built and removed.** When the list of exact usernames was longer than a page, a second read asked for those among the 1,000 best known keys, at two bytes each. That put the key first.
But any replica of a common name could then test whose posts and profiles a member has looked at, which nothing tells it today.

**A second attempt** asked the chosen keys' own shards for their present names, whenever the exact usernames did not fit the first stretch. That tells the name's replicas nothing, and passed the test.
But among 12 peers at the default upload, a search for `ana` took 647 ms and 167 kB with 100 chosen keys, and 1,337 ms and 714 kB with 1,000, against under 90 ms and 4 kB (one run each, in virtual time). A peer keeps up to 8,192.
Asking for only a few would pass the test and leave the bug.

**Fix.** A key's profile is fetched when the key is chosen, in the background and one a second, so a search for people costs what it did.
A key whose profile is still unknown is tried again when its posts are next searched, but only once a run if it surely has none. A thousand new keys take about 20 minutes, the latest first. A later rename is learned when the profile is next seen.

**Not built.** Fetching every chosen key's profile again and again would not fit a phone's idle upload, and would lag behind a rename.

**Test.** `TestAChosenKeyGoesAheadOfNamesakesThoughItsNameWasNeverSeen`.

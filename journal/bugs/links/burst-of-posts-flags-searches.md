# A burst of long posts flags a poor link's searches

**Open.** **Found by** the tests of [pacing by the link](../../decisions/pacing-by-the-link.md).

**How it shows.** A device at 64 kbit/s or less publishes ten posts of 40 words at once. In some runs several of its searches are flagged meanwhile. The posts are saved.

**Cause.** Posts and searches share the link's one queue. Why the window lets that fill in these runs is not traced.

**Tried.** That window, which ended the flags at 128 kbit/s unless the queue is short.

**Test.** `TestKnownBugABurstOfPostsOnAPoorLinkFlagsSearches`, at 48 kbit/s.

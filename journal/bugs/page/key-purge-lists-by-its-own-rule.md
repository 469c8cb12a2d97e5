# The page listed a key's posts for a purge by a rule of its own

**Found by** a review of [the last fix](../purges/key-purge-deletes-later-posts.md), which was the second to mend the page's copy after Go's.

**How it showed.** With a key file on a poor link, one flagged page ended **Delete all your posts** with "Not finished". If the browser's clock was a minute fast, the listing stopped at the first post, and a second one that was dated ahead stayed. The copy listed no follows, so one of those stayed too.

**Cause.** `latestOfOwnKey` redid `wholePages` without its retries, and judged "dated ahead" by `Date.now()`.

**Fix.** The copy is gone. `POST /v1/purges/plan` gives the page the listing that `murmur delete --all --key` uses. The command reads to the end, for its count. The page's stops a minute below the newest record. A saved record is at most seconds ahead, so that takes no clock.

**Other ways.** A list in the reply to `prepare` would have let any caller of a gateway have it read a key's posts. To read all of them for the page would keep a large account's purge from beginning on a poor link.

**Cost.** One more route. The page still signs the deletes and waits for them by itself, since only it has the key.

**Test.** `TestAKeyFilesPurgeOutlastsAFlaggedPageAndAWrongClock`, in Chromium.

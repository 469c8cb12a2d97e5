# A busy stream neither gave nor skipped a post that was saved late

**Found by** an independent, model-run test of the clients.

**How it showed.** A word had relays and five posts a second. A phone's post was saved 32 s after its date, and a healthy stream said nothing of it. A stream that had fallen behind also never reported the deletes of what it had given before.

**Cause.** A stream let its oldest dates go in silence if it had just read them and they were 12 s old. But a pending post can be saved at any age. Letting dates go also forgot the posts of those dates.

**Fix.** Every range that a stream lets go is `skipped`. `only_late` marks one that lacks nothing yet, so that the page and the command do not say that posts come too fast. Posts that were given stay as strays until a thousand newer ones have come.

| Rejected, by reading | Why |
|---|---|
| Sweep below what relays hold | A crowd of followers would swamp the replicas, and a post can be later than any sweep. |
| Holders tip late arrivals | A holder has 256 watches for a shard, and a late post may go to any closed lane. A real crowd would still be told `skipped`. |

**Cost.** `Follow` gives `ErrSkipped` every 3 s or so on a busy query with relays, and once in 250 posts on any other that has given a thousand. After a flood, each full read of a resting stream takes up to 50 more pages for its strays.

**What is left.** The late post is owned up to, but not given, and `skipped` comes before a search could find it. Giving it needs relays that carry late arrivals. While a query has relays, the deletes of all but its newest hundred posts wait, and so do those of strays while a stream is behind.

**Test.** `TestAStreamThatKeepsUpOwnsUpToPostsThatComeTooLate` and `TestAStreamThatFellBehindReportsTheDeletesOfWhatItGave`.

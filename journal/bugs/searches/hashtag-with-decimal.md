# `#web3` does not find `#web3.0`

Fixed since, by [lent slots](../../decisions/late-terms.md). Found by an independent, model-run test.

**Cause.** A dot or comma between digits stays inside a word, as in `6.2`, and a hashtag is made of whole words. The post's terms are `#web3.0` and `web3.0`.
The query's is `#web3`, and it cannot list every number that may follow. So no change to queries alone can find the post.

**Tried.** We gave such a post the term `#web3` too, and upgraded five peers of the last release one at a time.

| Upgraded | Result |
|---|---|
| 1 of 5 | A post with such a tag stayed pending, while one with a plain tag was saved. |
| 3 of 5 | It was saved, but a search for `#web3` on an old peer was empty and partial. |
| all | New posts were found. The stored one was still missed, in an answer that claimed to be whole. |

That is a new term format. It needs peers to move stored posts to further shards, which nothing does today, so we left it out.

**Test.** `TestKindsOfText`.
